# A graceful shutdown during an upload of round chunks makes the run incomplete

Found by the tester of the clients' newest fixes, a model. [The gap for a lost stamp](grpc-lost-request-stamp-false-alarm.md) caused it. **Open.**

**How it shows.** A server drains while a client sends it chunks of 64 KiB. The call succeeds, and the run is `incomplete`. It used to end `never-held`, with a count.

**Cause.** An envelope might take such a chunk over the server's limit, and a shutdown refuses both the notice that would try the limit and the one with the stamp. So the stamp is lost.

**Why the gap stays.** The server gets the same bytes whether or not the client lowered a flag before that chunk, so a mere count is a false alarm in one of the two runs, which is worse. An envelope sent blindly could fail the call. A stamp in a message of its own could be replayed to a server without the adapter.

**Test.** `GrpcVerdictsTest.aRoundRequestAfterAGracefulShutdownRaisesNoFalseAlarm`. `aRoundRequestAfterAGracefulShutdownIsStamped` is expected to fail.
