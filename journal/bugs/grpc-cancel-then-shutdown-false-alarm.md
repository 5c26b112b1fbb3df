# A cancellation before a shutdown lost its stamp

Found by the tester of `adapters`, a model.

**How it showed.** A client cancelled, heard that its call was closed and shut its channel down, while the server paused for 0.6 s. The handover was a false alarm.

**Cause.** The listener was closed after 100 ms, and the shutdown ended the notice that was still out.

**Fix.** The listener waits for the notice again, as in 0.3.0. Any shorter wait would only move the false alarm to another length of pause.

**Cost.** Cancelling a call to a silent server takes up to 2 s.

**Test.** `WaitingTest.aCancellationIsNotReportedBeforeItsNoticeIsDone`, and `GrpcVerdictsTest.aCancellationWhoseNoticeIsNeverAnsweredIsStillReported`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
