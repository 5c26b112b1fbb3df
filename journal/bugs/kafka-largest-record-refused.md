# In a run, Kafka refused a record that it takes outside one

Found by the tester of the connectors, a model.

**How it showed.** A value of 1 MiB less 100 bytes got `RecordTooLargeException`.

**Cause.** Every record got a header of 32 bytes or more.

**Fix.** `SizeLimits` counts as the producer does. A record with no room gets a mark of as little as 3 bytes, which is a doubt at the consumer.

**Not taken.** Raising `max.request.size`. The broker's own limit is only 27 bytes further.

**Cost.** A text is encoded once more, to count it. Still open: a record with no room even for the mark counts as unstamped. And no interceptor can know what a program's own serializer will make, or a topic's own limit.

**Test.** `KafkaStampsTest.aRecordWithNoRoomForItsStampIsSentWithADoubt` and `theVeryLargestRecordIsSentToo`. The two tests after those are expected to fail.
