# An upgrade with one full disk stopped the ledger

Found by the tester of `ledger`, a model. It came with the fix of [rollbacks in place](detection-vanishes-after-in-place-rollback.md), and was never released.

**How it showed.** After the upgrade from 0.3.0, the two healthy voters waited for the third, which was running, until its disk had room.

**Cause.** Voters without marks wait for an answer from every other. A node answered only once it had loaded its snapshot into the table, which cannot open on a full disk without a reserve.

**Fix.** A node that fails before it has read its disk reads it without the table, which needs no room, and answers with the end of its log.

**Rejected.** Answering "I have no disk" is simpler, but would let an old disk and a voter that is behind go on without commits that this node holds.

**Cost.** While it cannot start, the node checks its snapshot and log each second.

**Tests.** `DiskFaultTest.twoRebootedVotersGoOnThoughTheThirdDiskIsFull`, `RollbackTest.anOldDiskWaitsForAVoterThatHasMoreButCannotStart`.
