# Accepted watches with long conditions ran every node out of heap

Found by the tester of the cases' twins, a model.

**Showed as** `OutOfMemoryError` on nodes of 1 GiB after about 190 watches of 20,000 terms, and again after each restart.

**Cause.** `CatalogLimit` checked `start`, a late roster and re-arming, but not `watch add`.

**Fix.** An addition is refused if the watches of all stored runs would take an eighth of the heap.

**Cost.** With 1 GiB that is about 30 million characters of conditions, or 160,000 short watches.

**Test.** `CatalogLimitTest.theTextOfOneRunsWatchesIsBoundedAndRemovingOneMakesRoom`.
