# The half-close of an empty blocking stream did not leave

Found by the tester of `clients`, a model. 0.3.0 has it too.

**How it showed.** A client opened a blocking upload, wrote nothing, half-closed it and did other work. The server heard nothing, and aborted the upload when the client exited.

**Cause.** A stream's steps wait for its question about envelopes, which was asked in `onReady`. A blocking stub runs that only inside a read or a write.

**Fix.** A half-closed stream with an executor of its own asks as soon as its headers have left, which the transport reports by itself.

**Cost.** None.

**Test.** `BlockingCallTest.theHalfCloseOfAnEmptyStreamLeavesWithNoRead`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
