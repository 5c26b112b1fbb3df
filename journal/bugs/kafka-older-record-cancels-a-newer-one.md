# Reading a buffered Kafka record cancelled the stamp of another consumer's

Found by the tester of the clients' newest fixes, a model. [The fix for buffers](kafka-buffer-across-polls-hides-overlap.md) had caused it.

**How it showed.** A taker buffered orders, polled a second consumer until a grant came, left the grant unread, read an order and raised its flag: a false alarm.

**Cause.** Reading a record marked all that the thread had taken since as a copy, from whichever consumer.

**Fix.** A copy is what one thread takes from one consumer.

**Cost.** One buffer that two consumers fill is accepted early, as it was before the fix for buffers.

**What stays open.** A program takes two records, reads the first and raises a flag. The calls are the same whether the second was its reason or only waits in a buffer, so one of the two programs gets a wrong answer. With one consumer the second is taken to wait, which can be a false alarm; to accept it would hide overlaps in every buffer. With two it is taken for the reason, which can hide an overlap. To tell by topic would only move the fault to programs that sort their records by topic.

**Test.** `UnreadRecordsTest.readingABufferDoesNotPutBackAnotherConsumersRecord`. `anUnreadRecordIsAcceptedThoughAnOlderOneOfItsConsumerIsRead` and `aBufferThatTwoConsumersFillDoesNotHideAnOverlap` are expected to fail.
