# Old disks of a cluster that had been small went on without the rest

Found by the tester of the operator's tools, a model. These are twins of [the founder's old disk](grown-founder-goes-on-alone.md).

**How it showed.** A backup was taken while the cluster was small. It grew, and a minority came back from the backup after a reboot, cut off for a few seconds. Both sides committed, though `--peers` named every node. It took one disk of three if the cluster had once shrunk to that node, or two disks of five if it had begun with two.

**Cause.** The wait for `--peers` left out those that the old disk had seen leave, though they had joined again. And only a lone voter waited at all, so two old disks vouched for each other.

**Fix.** A copy waits for all of its `--peers`. Two disks wait as one does, if two or more nodes are silent, since two is the largest minority of voters. `cluster force` names those nodes.

**A regression,** found by a tester of this fix: a healthy pair no longer started if one had joined after two of its `--peers` had left. A node now also notes the peers that the ledger says have left. `aPairStartsByItselfThoughOneJoinedAfterItsPeersHadLeft` shows it.

**No fix.** A disk that is set back in place, whose `--peers` names only nodes that it saw leave, is as that of a cluster that shrank for good. That cluster must start by itself.

**A limit.** Once such disks have gone on, their new era beats the real ledger's term, and the intact voters move their files aside. `status` [says so](clean-status-after-intact-voters-gave-way.md). Two executions leave the same disks and messages:

1. The founder's disk goes back by accident to when it was the whole cluster, and its machine reboots while the others are down.
2. A user restores that backup on purpose, which needs no force, and later two machines of the abandoned cluster come up.

The founder cannot tell either from a cluster of one node that rebooted, so it goes on, and may show new detections. When the two ledgers meet, one must lose commits, and the right one differs between the executions. A gap will not do, since it can withhold a verdict but cannot keep a detection that was shown. The files stay, and the manual has the steps to choose the other ledger.

**Cost.** After a reboot, a cluster with two voters' disks starts 3 s later, and needs a force if two other members or peers stay silent. So does a moved cluster of one node whose `--peers` is out of date.

**Tests.** `OnlyVoterTest.aCopyDoesNotBelieveThatItsPeersHaveLeft` and `twoOldDisksOfFiveDoNotVouchForEachOther`.
