# Copying a Kafka batch hid an overlap

Found by the tester of `adapters`, a model.

**How it showed.** A consumer that copied its batch to a list turned a planted overlap into never held.

**Cause.** A record was accepted as it left the batch.

**Fix.** It is accepted when first read. Records that are taken and unread are accepted before the process's next change or stamp, unless the thread that took them goes back to read one, which shows that it was copying.

**Not taken.** Accepting only on a read: a loop that raises a flag and then reads its record would be a false alarm.

**Cost.** An object for each record. A batch that is handed to another thread is still accepted early.

**Why that stays open.** A pool's thread that reads record 4, raises a flag and reads record 5 makes the same calls whether the flag belongs to 4 or to 5. In the first case the overlap is real, and in the second it would be a false alarm.

**Test.** `KafkaStampsTest`. `aBatchThatIsHandedToAnotherThreadDoesNotHideAnOverlap` is expected to fail.

**Since then.** That guess is gone, with its tests. A record is accepted at the first call that tells of it: see [the rule of the hand-out](../kafka-hand-out.md). `KafkaStampsTest` tests that.
