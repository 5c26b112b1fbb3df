# Reading a buffered Kafka record cancelled the stamp of another consumer's

Found by the tester of the clients' newest fixes, a model. [The fix for buffers](kafka-buffer-across-polls-hides-overlap.md) had caused it.

**How it showed.** A taker buffered orders, polled a second consumer until a grant came, left the grant unread, read an order and raised its flag: a false alarm.

**Cause.** Reading a record marked all that the thread had taken since as a copy, from whichever consumer.

**Fix.** A copy is what one thread takes from one consumer and does not tell apart. A later record stays in hand if the program knows its topic, and does not know that the one it reads has the same: by `topic()`, `records(topic)` or `records(partition)`. So does a batch's first record that has not left its batch.

**Cost.** These are accepted early, as in 0.3.0, which can hide an overlap: one buffer that two consumers fill, records of several topics that are taken out by topic or partition, and a buffer of whole batches. Each makes the same calls as a correct program that acts on a record unread, and a false alarm is the worse fault.

**What stays open.** A program takes two records that it does not tell apart, reads the first and raises a flag. It may be working through a buffer, or acting on having two. The calls are the same, so one of the two programs gets a wrong answer. The second record is taken to wait. To undo that would hide overlaps in every copied batch, which is far more common. The same goes for two records that differ [only in their partition](kafka-copy-by-partitions-hides-overlap.md).

**Not taken.** A gap wherever a flag changes while copied records wait. Every program that copies a batch would lose `never-held`, and most of its detections, even of overlaps in real time, which 0.3.0 finds.

**Test.** `UnreadRecordsTest.readingABufferDoesNotPutBackAnotherConsumersRecord`, `anUnreadRecordIsAcceptedThoughAnOlderOneOfItsConsumerIsRead` and `aRecordThatWasToldApartIsNoPartOfACopy`. Expected to fail: `recordsThatAreOnlyCountedAreAcceptedThoughTheFirstIsRead`, `buffersThatAreSortedByTopicDoNotHideAnOverlap` and `aBufferThatTwoConsumersFillDoesNotHideAnOverlap`.

**Since then.** That guess is gone, with its tests. A record is accepted at the first call that tells of it: see [the rule of the hand-out](../kafka-hand-out.md). `KafkaStampsTest` tests that.
