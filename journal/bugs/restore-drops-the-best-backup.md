# A restore overwrote the newest backup

Found by the tester of the tools, a model.

**How it showed.** A fourth node became a voter during a rolling backup. After the restore the founders went on from
their own logs, and overwrote its longer one.

**Cause.** That of [the two ledgers](force-makes-two-ledgers.md). Also, a log was compared with the leader's only if
there was a leader when its node returned, and never if the disk was known to be old.

**Fix.** The same plan. A voter now also checks each leader's entries and snapshots against what it had committed before
it started, and stops if they differ. An old disk is compared before it is erased.

**Cost.** A voter with commits that the leader lacks does not complete that leader's majority.

**Tests.** `ForcePlanTest.allGoOnFromItWhateverPeersTheyKnow`,
`RollbackTest.anOldDiskKeepsTheCommitsThatAStillOlderOneWasForcedToGiveUp`.
