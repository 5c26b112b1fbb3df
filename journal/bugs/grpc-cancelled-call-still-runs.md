# A cancelled request was still sent

Found by the tester of `clients`, a model.

**How it showed.** A call that waited for its server was cancelled, and ran when the server came back.

**Cause.** The call stayed alive for its notice, which waited behind it.

**Fix.** A call with no attempt on a connection is cancelled at once, and so is one whose attempt fails while the notice is out.

**Test.** `WaitingTest.aCallThatHasReachedNoServerIsCancelledWithNoNotice`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
