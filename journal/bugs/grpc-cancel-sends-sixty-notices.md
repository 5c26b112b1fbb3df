# Leaving a blocking stream sent about 60 notices

Found by the tester of `adapters`, a model.

**How it showed.** Twenty cancelled calls made about 1,160 more.

**Cause.** A notice was resent until the call's listener heard of its end, which needs the application to read on.

**Fix.** The end is heard from the transport, by a stream tracer. A call that has ended gets no notice.

**Test.** `WaitingTest.aCallThatTheServerHasFinishedIsCancelledWithNoNotice`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
