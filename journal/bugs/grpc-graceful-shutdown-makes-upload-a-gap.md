# A graceful shutdown during an upload of round chunks makes the run incomplete

Found by the tester of the clients' newest fixes, a model. [The gap for a lost stamp](grpc-lost-request-stamp-false-alarm.md) caused it.

**How it shows.** A server drains, and a client then sends it its first chunk of 64 KiB. The call succeeds, and the run is `incomplete`. It used to end `never-held`, with a count.

**Cause.** An envelope might take such a chunk over the server's limit, and a shutdown refuses both the notice that would try the limit and the one with the stamp. So the stamp is lost.

It has two twins. The notice of a half-close or a cancellation is refused too, which can be a false alarm, with a count. And with `waitForReady` each notice was not refused but waited for 2 s, so the upload stalled.

**Fixed: the stall.** A notice never waits for a ready connection. And once a request's notice has failed, later requests do not wait for theirs: behind a load balancer each would look for the server for 2 s.

**Tried and undone.** The stamp went ahead in the stream, as a request of its own. That closed the gap and the half-close's false alarm, but [made plain uploads fail](grpc-half-close-stamp-is-an-extra-request.md).

**Also tried and undone.** The server told its limit, read by reflection, and a chunk got an envelope up to that limit once notices failed. That [failed uploads behind a proxy](grpc-drain-envelope-over-proxy-limit.md), and still left a gap for chunks from 4 MiB.

**Partly fixed: the half-close.** The server knows that the stamp was lost. It records a gap if its process sets a flag or sends while it handles the half-close, on any thread. The call's own answer is exempt, since the client knows its own past.

**Why the rest stays.** The server gets the same bytes whether or not the client lowered a flag before its half-close. A gap for each would make every upload in a graceful shutdown incomplete, so what the server does after it has closed the call can still be a false alarm. A cancellation cannot be told from a client that was killed, whose verdicts are right. One long stream for all of a call's notices would survive a shutdown, but would halve the number of streams that a server's limit allows.

**Cost.** A correct server that is busy, or sets a flag at a half-close, ends `incomplete` if that half-close comes in a graceful shutdown. After one failed notice, each later request that needs one is a gap too.

**Test.** `DrainingServerTest`, and in `GrpcVerdictsTest`, `aRoundRequestAfterAGracefulShutdownRaisesNoFalseAlarm`, `aFailureAtAHalfCloseAfterAGracefulShutdownIsStamped` and `whatFollowsAHalfCloseAfterAGracefulShutdownIsAGap`. Expected to fail: `DrainingServerTest.chunksOfANewSizeAreStamped`, and in `GrpcVerdictsTest`, `aRoundRequestAfterAGracefulShutdownIsStamped`, `aHalfCloseAfterAGracefulShutdownIsStamped` and `aCancellationAfterAGracefulShutdownRaisesNoFalseAlarm`.

**Since.** [The notices are gone](../grpc-without-notices.md), so a shutdown changes nothing: `DrainingServerTest`.
