# Streams that wait for `onReady` hung on the common pool

Found by the tester of `adapters`, a model.

**How it showed.** Uploads from a parallel stream never sent a chunk.

**Cause.** The adapter delivered the first `onReady` on the common pool, which the callers filled. Notices were resent there too.

**Fix.** It is delivered on the call's or the channel's executor, and a resend runs on the timer's thread.

**Test.** `WaitingTest.readinessIsSignalledOnTheChannelsExecutor`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
