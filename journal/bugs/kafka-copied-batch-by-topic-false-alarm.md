# A copied record that was known only by its topic was never accepted

Found by the tester of `adapters`, a model. [Accepting a record when it is read](W7-kafka-batch-copied.md) had caused it.

**Cause.** Reading a copy's first record marks the later ones as only copied, and `topic()` and `partition()` were no reading.

**Fix.** Those two take such a record in hand again, so it is accepted before the next change of a flag.

**Test.** `KafkaStampsTest.aRecordOfACopyThatIsKnownOnlyByItsTopicIsAccepted`.
