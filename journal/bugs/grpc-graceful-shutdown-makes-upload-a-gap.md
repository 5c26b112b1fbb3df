# A graceful shutdown during an upload of round chunks makes the run incomplete

Found by the tester of the clients' newest fixes, a model. [The gap for a lost stamp](grpc-lost-request-stamp-false-alarm.md) caused it.

**How it showed.** A server drains while a client sends it chunks of 64 KiB. The call succeeds, and the run is `incomplete`. It used to end `never-held`, with a count.

**Cause.** An envelope might take such a chunk over the server's limit, and a shutdown refuses both the notice that would try the limit and the one with the stamp. So the stamp is lost.

Its twin: the half-close's notice is refused too, which was a false alarm with a count. And with `waitForReady` each such notice was not refused but waited for 2 s, so the upload stalled.

**Fix.** The stamp goes ahead in the stream itself, as a response's does, once gRPC can no longer replay the call to a server without the adapter. So does a half-close's, if the handler is sure to ask for one more request: otherwise the half-close would wait behind it for ever. The server says which of the two it takes as it agrees to envelopes. A half-close whose stamp is lost is now a gap. A notice never waits for a ready connection.

**Still open.** A graceful shutdown leaves a gap in a call that may still be retried, and at the half-close of a handler that controls its own flow, as Kotlin's and the reactive ones do. The server gets the same bytes whether or not the client lowered a flag before that step. A cancellation has no stream left, so if its notice is refused it is only counted: the server cannot tell it from a client that was killed, whose verdicts are right.

**Not taken.** One long stream for all of a call's notices would survive a shutdown, but would halve the number of streams that a server's limit allows.

**Cost.** Those two kinds of half-close made a count, and now make the run `incomplete`. The retry policy is read by reflection; if that fails, notices are used. An interceptor outside the adapter sees one more message for each such stamp. The answer to the first notice waits up to 1 s for the handler to start.

**Test.** `DrainingServerTest`, and `GrpcVerdictsTest.aRoundRequestAfterAGracefulShutdownIsStamped` and `aHalfCloseAfterAGracefulShutdownIsStamped`. Expected to fail: `anUploadThatMayBeRetriedIsStamped` and `theHalfCloseIsStampedUnderManualFlowControl`.
