# A shipper deleted its spools though it had not marked them as listed

Found by a model that read the code.

**Showed as** a false `never-held` after a restore to a backup from between the finish and the host's list. The host listed again, with no histories and no gap.

**Cause.** Only the `listed` mark tells a shipper that the ledger has lost a list. A failed write of it was not tried again, and the spools were deleted all the same.
Nor did a shipper write it if its predecessor had stopped between the list and the mark. Archived spools were deleted before the ledger had even taken the list.

**Fix.** The write is tried until it succeeds, and no spool is deleted before. A shipper that finds the `finished` mark of an earlier one writes it too.

**Cost.** A disk that refuses new files keeps a finished run's spools until it has room. The verdicts do not wait for that.

**Test.** `ListedMarkTest`.
