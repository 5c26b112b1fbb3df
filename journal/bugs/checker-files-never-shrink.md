# A checker's files stayed at their peak

Found by the two-hour soak, which a model ran.

**How it showed.** Under a retention, a node's disk did not shrink back after a process had been stopped for minutes.

**Cause.** A scratch reused its freed slots, but never gave any back to the file system. So each scratch's file kept the largest size that it had ever had, and their sum rose with each new peak. A keeper's copy did the same.

**Fix.** `Slots` takes the lowest free slot first, and cuts the free end off the file once a snapshot is stored. If pages in use keep it over twice as long as it must be, the page table copies them down, a few at each step. A keeper cuts its copy to the lengths of the original.

**Cost.** Those copies, once after each peak. On three real nodes that were killed in turn, a node's files fell from 245 MiB to 23 within 80 s of such a peak. The two-hour soak has not been repeated, so other causes of the rise are not ruled out. The ledger keeps every detection.

**Test.** `ScratchTest.theFileShrinksAfterAPeakAndEachSnapshotStaysWhole`.
