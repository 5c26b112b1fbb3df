# After a reboot, a voter with a full disk kept the other two waiting

Found by the tester of `ledger`, a model. It came with the fix of [rollbacks in place](detection-vanishes-after-in-place-rollback.md), and was never released.

**How it showed.** Three voters restarted without their marks. One was a few entries behind, and another had a full disk. The ledger took no change until there was room.

**Cause.** Voters come in best log first. The full one kept its place in that order though it could never start, and only a voter with the best log could pass it.

**Fix.** Once every voter has answered, 10 s have passed and the best log votes, a disk that is no copy comes in out of turn. It supports no candidate whose log is worse than the best.

**Not changed.** If the full voter alone has the last entry, the others wait for room or for `is-current`. Had one of them acknowledged that entry and then been set back, all three would look just the same.

**Cost.** Such a start takes 10 s longer.

**Test.** `VoteAdmissionTest.aVoterThatCannotStartIsPassedOverOnceTheBestLogVotes`. For what is not changed, `StuckBestLogTest.theOthersGoOnByThemselves` is expected to fail.
