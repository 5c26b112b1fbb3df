# A store that could not write dropped the third copy

Found by a reader of the code, a model. [The fix for full stores](full-stores-wait-for-each-other.md) had caused it.

**How it showed.** In a stepped store, a moved group was deleted while only two of its three stores had it.

**Cause.** A store with any problem, not only a full disk, was content with two copies. The third store could stay full for good, and 0.3.0 had always kept three.

**Fix.** That exception is gone: a group is dropped only once all three of its stores have it. A full store still drops such a group while it waits to retry a write.

**Cost.** Full stores can wait for each other again, until a run is deleted or a disk grows. The exception had not ended that wait for most runs either.

**Test.** `SurplusTest.itIsDroppedOnlyOnceAllHaveItThoughThisDiskIsFull`.
