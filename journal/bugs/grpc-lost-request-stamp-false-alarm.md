# A gRPC request whose stamp was lost gave a false alarm

Found in a review of the known issues, by a model.

**How it showed.** A clean handover over a stream was detected, if gRPC had replayed more requests than the header holds stamps for, or if the stream's first notice had failed.

**Cause.** The server counted such a request like one from a client with no adapter, though the call's tag shows that it had a stamp.

**Fix.** It leaves a gap.

**Still open.** The verdict is then `incomplete`, where it could be known. And a half-close whose notice fails is only counted: a graceful shutdown of either end refuses that notice, so a gap would make such clean runs incomplete. A stamp inside the stream would need the application to ask for one more request.

**Cost.** A run in which a stream starts towards a server that is paused for over 2 s, or whose notices are refused, or which gRPC hedges, cannot end `never-held`.

**Test.** `RetryTest.aReplayThatOutgrowsItsHeaderLeavesAGap` and `GrpcVerdictsTest.aStreamWhoseNoticeIsNeverAnsweredGoesOnAndLeavesAGap`. `aLongReplayKeepsItsLastStamp` and `aHalfCloseAfterAGracefulShutdownIsStamped` are expected to fail.
