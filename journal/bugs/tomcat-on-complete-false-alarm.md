# A flag that fell in `onComplete` was a false alarm on Tomcat

Found by the tester of `clients`, a model.

**How it showed.** A servlet gave up a permit in its listener, before the headers left.

**Cause.** Nothing renewed the stamp after that callback.

**Fix.** It is renewed unless the response is committed.

**Test.** `TomcatTest.aResponseLeavesOnlyAfterItsListenersHearOfTheCompletion`.
