# An asynchronous error that was dispatched kept a stale stamp

Found by the tester of `adapters`, a model.

**How it showed.** `sendError`, a release and `dispatch()` made a false alarm.

**Cause.** Only `complete` renewed the stamp.

**Fix.** Each `dispatch` renews it, and so does a return to the container after an asynchronous `sendError`.

**Test.** `ServletVerdicts.anAsynchronousResponseIsStamped` and `JettyTest.anErrorThatIsNeverCompletedIsStamped`.
