# An interceptor that only logs hid an overlap

Found by the tester of `adapters`, a model.

**How it showed.** With an interceptor that overrides `onClose`, a planted overlap on a blocking stream was never held.

**Cause.** All stamps were accepted before any interceptor's callback, in case it acted on the response.

**Fix.** They are accepted only if the callback sets a flag or takes a stamp, through `Probe.beforeEachUse`.

**Cost.** One more read in each `set` and `stamp`. An interceptor that passes a response to another thread through memory can now cause a false alarm; that is far rarer than one that logs. Future stubs and `sendAsync` still accept on arrival.

**Test.** `BlockingIteratorTest.anInterceptorThatOnlyLogsHidesNoOverlap`.

**Since.** Undone. The process had the message, so [it is accepted on arrival](../grpc-without-notices.md). `BlockingIteratorTest.anOverlapInRealTimeIsDetectedBehindALoggingInterceptor` shows what is promised.
