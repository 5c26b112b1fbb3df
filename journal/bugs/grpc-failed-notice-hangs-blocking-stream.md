# A blocking stream hung if its first notice could not be started

Found by a model that read the gRPC adapter. [The fix for an empty blocking stream](grpc-blocking-half-close-never-leaves.md) caused it. No release had it.

**How it showed.** Only in a test. A blocking stream was half-closed before its headers had left, and an interceptor beneath the adapter threw at the notice. The call neither went on nor ended.

**Cause.** The question about envelopes was asked on a timer, which dropped the exception, so the call's steps stayed held. The two places that ask do not otherwise race: one atomic flag lets only one of them ask.

**Fix.** The timer asks through the call's outbox, where a failure cancels the call.

**Cost.** None.

**Test.** `FailedNoticeTest`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
