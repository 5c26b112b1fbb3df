# The owner of a topic that was created again overlaps with the earlier ones

Found by the tester of `clients`, a model.

**Cause.** The stamps are offsets of the partition, which the broker deletes with its topic, while the flag's key stays the same.

**Still open.** No fix was tried. The topic's id in the key would mend it, but would change the keys that watches name.

**Test.** `PartitionOwnershipTest.theOwnerOfATopicThatWasCreatedAgainOverlapsWithNoEarlierOne`, which is expected to fail.
