# A status that was thrown at a lost half-close left a gap

Found by the tester of the adapters' newest fixes, a model. [The gap for a lost half-close](grpc-graceful-shutdown-makes-upload-a-gap.md) caused it. No release had it.

**How it showed.** A draining server's handler threw its status in `onCompleted`, for an outer interceptor to send. The run was `incomplete`.

**Cause.** The stamp in the exception's trailers was not taken as that of the call's answer, which is exempt.

**Fix.** It is taken as every other stamp of the answer is.

**Test.** `GrpcVerdictsTest.aFailureAtAHalfCloseAfterAGracefulShutdownIsStamped`.
