# A gRPC request whose stamp was lost gave a false alarm

Found in a review of the known issues, by a model.

**How it showed.** A clean handover over a stream was detected, if gRPC had replayed more requests than the header holds stamps for, or if the stream's first notice had failed.

**Cause.** The server counted such a request like one from a client with no adapter, though the call's tag shows that it had a stamp.

**Fix.** It leaves a gap.

**Left open then.** The verdict is then `incomplete`, where it could be known. A half-close [has its own page](grpc-graceful-shutdown-makes-upload-a-gap.md).

**Cost.** A run in which a stream starts towards a server that is paused for over 2 s, or whose notices are refused, or which gRPC hedges, cannot end `never-held`.

**Test.** `RetryTest.aReplayThatOutgrowsItsHeaderLeavesAGap` and `GrpcVerdictsTest.aStreamWhoseNoticeIsNeverAnsweredGoesOnAndLeavesAGap`. `aLongReplayKeepsItsLastStamp` and `aHalfCloseAfterAGracefulShutdownIsStamped` are expected to fail.

**Since.** On one host the stamp is on the [board](../stamp-board.md). Across hosts it is a doubt, and a gap only if a match depends on it: `RetryTest` and `AcrossHostsTest`.
