# On Jetty, the filter ends a request that a worker would have answered

Found by the tester of the adapters' newest fixes, a model. 0.3.0 has it too.

**How it shows.** A servlet calls `startAsync`, hands the request to a worker, adds no `AsyncListener`, and throws. Outside a run the client gets the worker's answer. In a run it gets a 500 at once.

**Cause.** Jetty 12.1's `ServletChannelState.onError` ignores the exception of an asynchronous request that has no listener. The filter always adds one.

**Why it stayed.** That listener is how the filter stamps a timeout's answer, and learns that the container may be using the response for another request. Without it, a late `complete()` could write a header into someone else's response, which is worse.

**Not taken then.** Adding the listener only when the servlet returns normally. Earlier Jettys answer such a throw with a 500, whose stamp the filter would have to write at the throw, while under 12.1 the worker may be writing the same headers. And a later timeout's answer would have an old stamp, which is a false alarm. Swallowing the exception under 12.1: no API says whether a release ignores it, and under one that does not, a prompt 500 would become a wait for the timeout.

**Fix.** The listener is added only when the servlet returns normally. After a throw, [stamps go on the board](../http-stamps.md#what-the-board-made-needless), which touches no response.

**Test.** `JettyTest.aWorkerMayAnswerAfterItsServletThrows`.
