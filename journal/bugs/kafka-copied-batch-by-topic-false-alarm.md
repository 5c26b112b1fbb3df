# A copied record that was known only by its topic was never accepted

Found by the tester of `adapters`, a model. [Accepting a record when it is read](W7-kafka-batch-copied.md) had caused it.

**Cause.** Reading a copy's first record marks the later ones as only copied, and `topic()` and `partition()` were no reading.

**Fix.** Those two take such a record in hand again, so it is accepted before the next change of a flag.

**Test.** `KafkaStampsTest.aRecordOfACopyThatIsKnownOnlyByItsTopicIsAccepted`.

**Since then.** That guess is gone, with its tests. A record is accepted at the first call that tells of it: see [the rule of the hand-out](../kafka-hand-out.md). `KafkaStampsTest` tests that.
