# Old disks of a cluster that had been small went on without the rest

Found by the tester of the operator's tools, a model. These are twins of [the founder's old disk](grown-founder-goes-on-alone.md).

**How it showed.** A backup was taken while the cluster was small. It grew, and a minority came back from the backup after a reboot, cut off for a few seconds. Both sides committed, though `--peers` named every node. It took one disk of three if the cluster had once shrunk to that node, or two disks of five if it had begun with two.

**Cause.** The wait for `--peers` left out those that the old disk had seen leave, though they had joined again. And only a lone voter waited at all, so two old disks vouched for each other.

**Fix.** A copy waits for all of its `--peers`. Two disks wait as one does, if two or more nodes are silent, since two is the largest minority of voters. `cluster force` names those nodes.

**A regression,** found by a tester of this fix: a healthy pair no longer started if one had joined after two of its `--peers` had left. A node now also notes the peers that the ledger says have left. `aPairStartsByItselfThoughOneJoinedAfterItsPeersHadLeft` shows it.

**No fix.** A disk that is set back in place, whose `--peers` names only nodes that it saw leave, is as that of a cluster that shrank for good. That cluster must start by itself.

**Open.** Once such disks have gone on, their new era beats the real ledger's term. The intact voters take it for a restore, and move their files aside. They cannot tell an era that a user forced from one that a node chose. `status` [now says so](clean-status-after-intact-voters-gave-way.md), and that page has the fix that was weighed. `intactVotersDoNotGiveWayToADiskThatWentOnUnforced` is expected to fail.

**Cost.** After a reboot, a cluster with two voters' disks starts 3 s later, and needs a force if two other members or peers stay silent. So does a moved cluster of one node whose `--peers` is out of date.

**Tests.** `OnlyVoterTest.aCopyDoesNotBelieveThatItsPeersHaveLeft` and `twoOldDisksOfFiveDoNotVouchForEachOther`.
