# A Kafka consumer that closed with no callback owned its partitions for ever

Found by the tester of `clients`, a model.

**How it showed.** With clients 3.9.1 and `group.protocol=consumer`, a consumer closed on an interrupted thread, or with no time. Its process lived on, and was reported with the next owner.

**Cause.** That client then skips `onPartitionsRevoked`, and only the callbacks lowered the flag.

**Fix.** The adapter also hears of the close, as a reporter of the consumer's metrics, and releases whatever is still owned. The successor waits for that stamp, since it finds the owner's mark.

**Cost.** The registry of metrics is reached by reflection. Behind a wrapper of the consumer it is not reached, and the flag stays true.

**Test.** `PartitionOwnershipTest.aConsumerThatClosesWithNoCallbackStillHandsOver`.

**Since then.** The successor no longer waits. If it reads before that stamp is stored, it has [a doubt](../handover-turns.md).
