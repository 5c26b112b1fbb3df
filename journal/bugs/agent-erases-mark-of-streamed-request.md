# OpenTelemetry erased the mark of a streamed request

Found by the tester of the connectors, a model.

**How it showed.** With both adapters, a flag that fell before the end of an upload gave a false alarm.

**Cause.** The propagator replaced the stamp, and the server went by its `~` alone.

**Fix.** For a request, servers in Java and Go go by `cutwatch-body`. The propagator now [marks its own stamps](telemetry-transaction-false-alarm.md) too.

**Cost.** None.

**Test.** `DoubtsTest.aStreamedRequestsStampIsReplacedByOneWithNoMark` and `TestAWaitForTheEndOfAStreamedRequestIsADoubt`.
