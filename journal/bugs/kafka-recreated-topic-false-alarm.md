# The owner of a topic that was created again overlaps with the earlier ones

Found by the tester of `clients`, a model.

**Cause.** The stamps are offsets of the partition, which the broker deletes with its topic, while the flag's key stays the same.

**Still open.** The new owner reads just what the first owner of any topic reads, which is nothing, so a gap here would be a gap in every run.

**Not taken.** The topic's id in the key: watches that name a key would match nothing, and say `never-held`. Nor does the id show a newcomer that there was an earlier topic, since nothing that outlives the topic holds the old one. A copy of the stamps as offsets of a topic that stays, such as `__consumer_offsets`: that takes rights on that topic, and a group for each partition, since a list that partitions share loses writes.

**Test.** `PartitionOwnershipTest.theOwnerOfATopicThatWasCreatedAgainOverlapsWithNoEarlierOne`, which is expected to fail.

**Closed since.** The new owner finds no stamp for its [turn](../handover-turns.md), and has a doubt. `PartitionOwnershipTest.theOwnerOfATopicThatWasCreatedAgainHasADoubt` tests that.
