# Blocking calls hung when their callers filled the channel's executor

Found by the tester of `clients`, a model.

**How it showed.** Four blocking calls, made from the four threads of the channel's own pool, never returned from an upload or a cancellation.

**Cause.** The answer to a notice was delivered on the channel's executor, behind the callers that waited for it.

**Fix.** A call with an executor of its own, as every blocking one has, hears of its notices on the adapter's threads. Any other call needs the channel's executor for its responses anyway.

**Cost.** A few daemon threads, which end when they are idle.

**Test.** `CallersViewTest.aCallWithItsOwnExecutorDoesNotNeedTheChannels`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
