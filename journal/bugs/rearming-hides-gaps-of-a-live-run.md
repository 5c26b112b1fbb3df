# A re-arming took a watch's gaps out of a live run's report

Found by the tester of the core, a model.

**How it showed.** A watch that was added after a trim named that as a gap. After `watch rearm` its report listed only "run not finished", and the gap came back at the finish. The verdict was right.

**Cause.** A checker told only of each watch's current arming.

**Fix.** It adds the gaps of the ended armings that it has. One that waits for its turn, for want of heap, shows its gaps only during that turn and in the verdict.

**Test.** `TrimmingTest.aRearmedWatchGainsNoGapAndShedsNoneAndIsTrimmedAsEver`.
