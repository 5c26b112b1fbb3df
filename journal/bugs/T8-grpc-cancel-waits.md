# Cancelling a call to a paused server took 2 s

Found by the tester of `adapters`, a model.

**How it showed.** An interrupted blocking call returned after 2 s, against 15 ms outside a run.

**Cause.** The listener was closed only after the cancellation's notice.

**Left open then.** A call that has reached no server is cancelled at once. Any other waits for its notice, for 2 s at most.

**Tried and undone.** Closing the listener after 100 ms, which gave a [false alarm](grpc-cancel-then-shutdown-false-alarm.md).

**Not taken.** Having the server hold a cancellation back until its notice is read. A handler sees the cancellation in its context, which the transport cancels, so every call would need a context of the adapter's, and every lost connection would be heard late. A notice that a balancer sent elsewhere would still be lost.

Nor can the server make a gap of it. If the listener is closed at once and the client exits, a paused server may wake to find only a closed connection, just as after a kill. So the wait is all that separates this from a false alarm. It ends at the call's deadline, if that is sooner.

**Test.** `WaitingTest.aCancellationIsReportedWhileItsNoticeIsStillOut`, which is expected to fail.

**Since.** [The notices are gone](../grpc-without-notices.md), and a call is cancelled at once: `GuestTest.aCancellationIsReportedThoughTheServerIsSilent`.
