# A Kafka record with no room for a mark was a false alarm

Found by the fixer of Kafka's size limits, a model.

**How it showed.** A record within 2 bytes of its limit passed for an outsider's.

**Cause.** Only a header told the consumer that a stamp was missing.

**Fix.** The consumer works out the record's size as the producer did. One with no stamp that fills a default limit is a doubt.

**Cost.** An outsider's record of just that size is a doubt too. The consumer cannot know another limit, so the false alarm remains there.

**Test.** `KafkaStampsTest.aRecordWithNoRoomEvenForAMarkIsADoubt`. `soIsOneUnderAnotherLimitThanTheDefault` is expected to fail.
