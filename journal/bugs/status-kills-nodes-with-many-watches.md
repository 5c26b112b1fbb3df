# `status` ran the nodes out of heap on a large run

Found by the tester of `surfaces`, a model. With 2,000 watches and a roster of 100,000 that had yet to appear, one `status` made the checking nodes exit with 4.

**Cause.** Each missing process is a gap, and each watch had its own copy of the run's list: in the checker, after decoding a peer's answer, in a merged conclusion and in the report.

**Fix.** A `GapList` refers to the run's list and holds only the watch's own gaps. All those places use it, and so does `abandon`, which joined every watch's list into one.

**Cost.** None known. No format has changed.

**Tests.** `GapListTest`, and `CheckerTest.aWatchsProgressHasNoCopyOfTheRunsGaps`.
