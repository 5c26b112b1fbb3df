# Records that were skipped by their topic filled the consumer's heap

Found by the tester of `adapters`, a model. [Accepting a record when it is read](W7-kafka-batch-copied.md) had caused it.

**Cause.** Up to 10,000 unread records were kept, with their values, until the probe was next used.

**Fix.** Each new batch accepts what is left of the one before.

**Test.** `UnreadRecordsTest`.
