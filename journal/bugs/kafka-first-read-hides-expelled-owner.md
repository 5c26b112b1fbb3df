# A new owner's first read took the stamp of an expelled member

Found by the tester of the adapters' newest fixes, a model. It is what [an earlier fix](kafka-wait-hides-expelled-owner.md) left. 0.3.0 found this overlap.

**How it showed.** The broker stalled as a partition was assigned. The expelled owner woke a second later and closed, before its successor's first read was answered. The run ended `never-held`.

**Cause.** Only the stamps of later reads were judged by their time.

**Fix.** A stamp in the first read does not count if it was taken over 0.5 s after the assignment, and no later than the answer. The second bound keeps a quick read safe from any difference between clocks.

**Cost.** A clean handover is a false alarm if the old owner's clock is over 0.5 s ahead, and the first read takes longer than that lead. Its stamp and time are those of an expelled member that lets go during the read, and the broker's answer has no time by which to compare the clocks.

**Still open.** An expelled member that lets go within that half second, and writes before the first read, is still hidden. Its stamp and time are those of a clean release on a host whose clock is a little ahead.

**Test.** `ReleaseStampsTest.aReleaseDuringASlowFirstReadOverlapsUnlessItsMemberHadLeft` and `anEarlierReleaseCountsThoughTheFirstReadIsSlow`. `aReleaseJustAfterTheAssignmentOverlaps` is expected to fail, and for the cost so is `anEarlierReleaseCountsThoughTheFirstReadOutlastsItsClocksLead`.

**Since then.** The marks, the waits for a late stamp and the dates of stamps are gone, with their tests. A stamp that may be missing is a doubt: see [turns](../handover-turns.md). `GroupMemberTest` tests that.
