# The OpenTelemetry agent misses a Kafka record that is read by index

Found by the tester of `clients`, a model.

**How it showed.** Such a record was neither accepted nor counted, which was a false alarm.

**Cause.** The agent calls the propagator only in a batch's iterator.

**Fix.** **Left open then.** The adapter is never called, so it cannot even count. The manual sends Kafka's users to the Kafka adapter.

**Test.** `AgentTest.aKafkaRecordThatIsReadByIndexIsAccepted` is expected to fail.

**Since.** Such a record is [a standing doubt](../unseen-signals.md): `AgentTest.aKafkaBatchRaisesNoFalseAlarmAndHidesNoOverlapInRealTime`.
