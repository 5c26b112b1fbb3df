# A copied Kafka batch gave a false alarm with no agent

Found by the tester of the connectors, a model.

**How it showed.** A consumer copied `batch.records(partition)`, and its flag was detected with the producer's earlier one.

**Cause.** OpenTelemetry's Kafka library hears a record only in an iterator, as the agent does. Only the agent's path allowed for that.

**Fix.** With that library on the class path, the process doubts from the start.

**Cost.** Its overlaps that only could have happened are gaps.

**Test.** `StampPropagatorTest.withTheKafkaLibraryARecordMayHaveBeenReadByIndex`.
