# A transaction that an earlier run left in a topic was a gap

Found by the tester of the adapters' newest fixes, a model. [The gap for a commit](W5-kafka-transaction.md) caused it. No release had it.

**How it showed.** A `read_committed` consumer passed an earlier run's record. The run was `incomplete`, though its own producer had `cutwatch.send.covers.commit`.

**Cause.** The header that marks a transaction names no run.

**Fix.** The record's stamp does. The adapter asks the probe whether that is another run's, whose commit orders nothing in this one.

**Cost.** `Probe` has one more method for adapters, `isOfAnotherRun`.

**Test.** `KafkaStampsTest.anotherRunsCommitIsNoDoubt`.
