# Under an agent, a handler saw a cancellation before its stamp

Found by the tester of the connectors, a model.

**How it showed.** With the OpenTelemetry agent, a handler that polled its context was reported with its client.

**Cause.** Only the call's own context was replaced by one that is cancelled after the stamp. The agent makes one for each callback.

**Fix.** Every context that a callback is given gets such a follower, with its values and deadline.

**Cost.** Followers stay until the call ends. Past 1,024 in a call, contexts pass untouched, and the process has doubts from then on.

**Test.** `BeneathTheAdapterTest.aContextThatWasMadeForOneCallbackIsCancelledAfterTheStamp`.
