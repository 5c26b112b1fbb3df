# A late stamp of a loss was refused, though it was taken before the assignment

Found by the tester of the adapters' newest fixes, a model.

**How it showed.** A member that was cut off heard `onPartitionsLost` 1.4 s before its successor's assignment. Its stamp arrived during the successor's wait, and the two were detected as owners together.

**Cause.** The stamp of a loss had no time, and so never counted in a wait.

**Fix.** It has a time, and is judged [as a revocation's is](kafka-wait-hides-expelled-owner.md).

**Cost.** If the old owner's clock is behind, an overlap shorter than that lag can be hidden.

**Test.** `ReleaseStampsTest.aStampThatWasTakenBeforeTheAssignmentMayArriveAfterIt`.

**Since then.** The marks, the waits for a late stamp and the dates of stamps are gone, with their tests. A stamp that may be missing is a doubt: see [turns](../handover-turns.md). `GroupMemberTest` tests that.
