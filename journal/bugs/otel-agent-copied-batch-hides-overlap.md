# Under the OpenTelemetry agent, copying a Kafka batch hides an overlap

Found by the tester of `clients`, a model.

**Cause.** The agent calls the propagator as a record leaves the batch's iterator, and the stamp is accepted then.

**Left open then.** The propagator is not told when a record is read, so a copy and a loop that handles each record make the same calls to it. The Kafka adapter [tells them apart](W7-kafka-batch-copied.md).

**Test.** `AgentTest.aCopiedKafkaBatchHidesNoOverlap`, which is expected to fail.

**Since.** This is [a limit](../unseen-signals.md#what-remains-and-why): a copied batch has been received. `AgentTest.aKafkaBatchRaisesNoFalseAlarmAndHidesNoOverlapInRealTime` shows what is promised.
