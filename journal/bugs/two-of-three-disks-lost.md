# Two of three voters' disks are lost

Admitted in the manual. What the third disk has can be brought back; what it had missed cannot.

A commit is confirmed once two of three disks have it, so that one slow or dead node holds nothing up. Those two may be the two that are lost. The third cannot tell whether
it missed anything: its files are the same either way. If it went on by itself, a shown detection could vanish and its watch could end `never-held`. Confirming only at three copies would
stop the ledger whenever one node is down. Five voters survive two lost disks.

So the ledger stops, and deletes nothing. A voter's files are erased only after a majority of the same cluster has committed without them. Founding over them, or joining
another cluster, moves them to `ledger/set-aside-TIME`.

**Fix.** A user can [force](../forcing.md) the third disk, which then [goes on alone](slow-backups-cannot-be-restored.md) once empty nodes answer at the other addresses. To the rest of the system that is a restore.

**Tests.** `LostDiskTest.aWipedNodeAndOneThatHasNothingElectNobody`, `RollbackTest.foundingOverALogThatHasLostItsIdentityKeepsThatLog`,
`TwoLostDisksTest.theDetectionsOnTheThirdDiskCanBeReadOnceItIsForced`. For commits that the third had missed, `LostMajorityTest.WithCommitsOnTheLostDisksOnly` tests [what can be promised](../fault-model.md).
