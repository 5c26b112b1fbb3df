# On Jetty, the filter ends a request that a worker would have answered

Found by the tester of the adapters' newest fixes, a model. 0.3.0 has it too. **Open.**

**How it shows.** A servlet calls `startAsync`, hands the request to a worker, adds no `AsyncListener`, and throws. Outside a run the client gets the worker's answer. In a run it gets a 500 at once.

**Cause.** Jetty 12.1's `ServletChannelState.onError` ignores the exception of an asynchronous request that has no listener. The filter always adds one.

**Why it stays.** No fix was tried. That listener is how the filter stamps a timeout's answer, and learns that the container may be using the response for another request. Without it, a late `complete()` could write a header into someone else's response, which is worse.

**Test.** `JettyTest.aWorkerMayAnswerAfterItsServletThrows` is expected to fail.
