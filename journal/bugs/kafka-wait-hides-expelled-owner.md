# A new owner's wait took the stamp of an expelled member

Found by the tester of `clients`, a model. [The wait for a late stamp](W6-broker-away-at-handover.md) caused it. No release had it.

**How it showed.** An owner was paused past its session, woke a second after the takeover and closed its consumer. The run ended `never-held`.

**Cause.** A member that has not noticed its expulsion is told that its partitions are revoked, not lost. So its stamp passed for that of a clean release with a slow write.

**Fix.** A stamp is stored with its time. One that arrives during the wait counts only if it was taken before the assignment. A clean release with a slow write is at least 0.5 s older.

**Cost.** If the hosts' clocks differ by more, such a release can be a false alarm, or an expelled member can still be hidden.

**Still open.** The wait also delays the new owner's callback by up to 3 s. If the expelled owner dies meanwhile, the two were never alive as owners together, so `WHILE ALIVE` finds no overlap where the program alone would have had one. To raise the flag first would make a false alarm of every release whose write takes over 0.5 s.

A consumer that closes with no callback takes its stamp only after it has left the group, so its time says nothing, and it always counts.

**Test.** `ReleaseStampsTest.aReleaseDuringItsSuccessorsWaitOverlapsUnlessItsMemberHadLeft` and `aStampThatWasTakenBeforeTheAssignmentMayArriveAfterIt`. `anAssignmentDoesNotWaitForAnOwnerThatWasExpelled` is expected to fail.

**Since then.** The marks, the waits for a late stamp and the dates of stamps are gone, with their tests. A stamp that may be missing is a doubt: see [turns](../handover-turns.md). `GroupMemberTest` tests that.
