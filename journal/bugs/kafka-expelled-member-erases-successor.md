# An expelled Kafka member erased its successor's stamp

Found in a review of the known issues, by a model.

**How it showed.** An expelled member woke and left its stamp just as its successor released. The successor was then reported with the third owner.

**Cause.** Each read the partition's list of stamps and wrote it back, and offsets have no compare-and-set.

**Fix.** A successor that displaces a mark says so in the list. A member that finds its mark displaced writes to `GROUP.cutwatch.late` instead. Owners read that group only for such partitions, and clear what their own stamps cover.

**Not taken.** No stamp at all from a displaced member. Its return causes the next rebalance, so it would be reported with each owner that follows.

**Still open.** A member that reads while its mark is there, and then stalls for the whole of the next owner's time, still erases that one's stamp. Nothing in a group with no members can refuse that write. If an ACL refuses the third group, a displaced member writes as before.

**Cost.** Once an owner has been killed or expelled, each assignment and release of its partitions makes one more read.

**Test.** `ReleaseStampsTest.anExpelledMemberThatWritesTogetherWithItsSuccessorErasesNothing`. `aMemberThatIsPausedBetweenItsReadAndItsWriteErasesNothing` is expected to fail.

**Since then.** The marks, the waits for a late stamp and the dates of stamps are gone, with their tests. A stamp that may be missing is a doubt: see [turns](../handover-turns.md). `GroupMemberTest` tests that.
