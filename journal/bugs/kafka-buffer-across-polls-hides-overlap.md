# A buffer of several Kafka batches hid an overlap

Found by the tester of `adapters`, a model. [The fix for skipped records](kafka-skipped-records-fill-heap.md) had caused it.

**How it showed.** A consumer collected records over several polls and then worked on them. A planted overlap was never held.

**Cause.** Each poll accepted what was unread of the batch before, to let go of its values. Its twins: a poll accepted its batch's first record, a consumer's close accepted everything, and so did the 10,001st unread record.

**Fix.** None of these accepts. The process keeps each unread record's stamp, and only a weak reference to the record. Beyond 10,000, those that the application has discarded are accepted and dropped.

**Cost.** Three small objects for each record. It also [cancelled the stamps of some unread records](kafka-older-record-cancels-a-newer-one.md).

**Test.** `UnreadRecordsTest`, and `KafkaStampsTest.aBufferThatOutlivesItsPollsAndItsConsumerIsAcceptedAsItIsRead`.

**Since then.** That guess is gone, with its tests. A record is accepted at the first call that tells of it: see [the rule of the hand-out](../kafka-hand-out.md). `KafkaStampsTest` tests that.
