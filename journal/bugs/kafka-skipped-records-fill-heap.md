# Records that were skipped by their topic filled the consumer's heap

Found by the tester of `adapters`, a model. [Accepting a record when it is read](W7-kafka-batch-copied.md) had caused it.

**Cause.** Up to 10,000 unread records were kept, with their values, until the probe was next used.

**Fix.** Only their stamps are kept. The first fix, by which each new batch accepted what was left of the one before, [hid overlaps](kafka-buffer-across-polls-hides-overlap.md).

**Test.** `UnreadRecordsTest`.

**Since then.** That guess is gone, with its tests. A record is accepted at the first call that tells of it: see [the rule of the hand-out](../kafka-hand-out.md). `KafkaStampsTest` tests that.
