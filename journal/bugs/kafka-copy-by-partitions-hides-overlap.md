# A batch that was copied partition by partition hid an overlap

Found by the tester of the adapters' newest fixes, a model. [The fix for unread records](kafka-older-record-cancels-a-newer-one.md) brought it back. 0.3.0 has it, for every copy.

**How it showed.** A consumer filled one list with `addAll(batch.records(partition))`, or logged each record's partition as it buffered it. The run ended `never-held` despite a real overlap.

**Cause.** A record of another partition counted as told apart from the one being read, and so was accepted at that one's first flag.

**Fix.** That part is undone: only a topic tells records apart.

**Cost.** A program that acts on a record unread because of its partition, after it reads an older one of that topic, can get a false alarm. It makes the same calls as the copy, so one of the two gets a wrong answer, and the copy is far more common. Such a copy of several topics is still accepted early.

**Test.** `UnreadRecordsTest.aCopyOfSeveralPartitionsDoesNotHideAnOverlap`. `aRecordThatIsKnownOnlyByItsPartitionIsAcceptedThoughAnOlderOneIsRead`, which was a row of `aRecordThatWasToldApartIsNoPartOfACopy`, is expected to fail.

**Since then.** That guess is gone, with its tests. A record is accepted at the first call that tells of it: see [the rule of the hand-out](../kafka-hand-out.md). `KafkaStampsTest` tests that.
