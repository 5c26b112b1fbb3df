# Cancelling a call to a paused server took 2 s

Found by the tester of `adapters`, a model.

**How it showed.** An interrupted blocking call returned after 2 s, against 15 ms outside a run.

**Cause.** The listener was closed only after the cancellation's notice.

**Fix.** It is closed after 100 ms at most, on the call's executor, while the notice goes on.

**Not taken.** Closing it at once: a program that then shuts its channel down would lose the notice to a healthy server.

**Cost.** Up to 100 ms.

**Test.** `WaitingTest.aCancellationIsReportedWhileItsNoticeIsStillOut`.
