# A log that was set back during a start passed the second look

Found by the tester of the stores, a model, on three real nodes. No release has the store's mark.

**How it showed.** B had `pages-1`, with history that only the dead A shared. Between the mark's first look and the recovery, B's files were set back to a copy with `pages-0`.
B vouched, `cluster leave` of A ended with 0, and the history was gone.

**Cause.** The recovery wrote the unconfirmed pages of `pages-0` to a new `pages-1`. Its sync replaced the lost log in the inventory, with which the second look then compared the disk.

**Fix.** Starting a log that the inventory already has withdraws the mark. That comes before the write, so a kill before the second look leaves no note either. A retry after a failed write deletes its file first, and raises no doubt.

**Cost.** None.

**Test.** `StoreMarkTest.orOneWhoseStartWritesALogInThePlaceOfALostOne`.

**Since replaced.** The ledger now [records what was confirmed](../recorded-lengths.md). The mechanism above is gone, with its tests.
