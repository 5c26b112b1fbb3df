# A cancellation that raced with its call's credentials was a false alarm

Found by the tester of the adapters' newest fixes, a model. 0.3.0 did not have it.

**How it showed.** Credentials answered on another thread, just as the call was cancelled. A few calls in 1,000 were then false alarms.

**Cause.** The call had reached no server, so it was cancelled with no notice. But its stream started before that took effect, and the server heard the older stamp of the call's start, and then a bare cancellation. A connection that becomes ready at that moment does the same.

**Fix.** An attempt that connects after the cancellation has that stamp in its headers. The cancellation records its stamp before it looks for connected attempts, and an attempt does the two in the other order, so each gets the notice or the header.

**Cost.** The server still counts such a cancellation as having no stamp.

**Test.** `CredentialsTest.aCallWhoseTokenComesAsItIsCancelledRaisesNoFalseAlarm`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
