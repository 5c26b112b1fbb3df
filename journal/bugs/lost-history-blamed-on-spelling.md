# Lost history was blamed on the spelling of a flag

Found by the tester of `history`, a model.

**How it showed.** The only process that declared a flag was lost with its host. The gap said that no process had declared the flag, and to check its spelling.

**Cause.** The gap was made from the flags that had been read, whatever was missing.

**Fix.** If history is lost, or is late after the finish, the gap says so, and its advice points to the other gaps first.

If the run's history is lost and none is there, nothing is known of any flag, and that gap is left out. It stays, as in 0.3.0, while the processes are only late.

**Cost.** None.

**Test.** `TruthfulReportsTest.aFlagThatLostHistoryMayDeclareIsNotCalledMisspelt` and `noFlagIsDoubtedWhenAllHistoryIsLost`, and the audit's `every-copy-gone`.
