# One stalled connection stopped every `CompletableFuture` timeout

Found by the tester of the connectors, a model.

**How it showed.** With one client's socket full, another request's `completeOnTimeout` of 100 ms had not fired after 20 s.

**Cause.** Held headers were written on the JVM's one delay thread.

**Fix.** The adapter has a timer of its own, which hands each write to a thread of its own.

**Cost.** A daemon thread for the timer, and one for each stalled connection. They end after an idle minute.

**Test.** `ResponseBodyTest.aFullSocketStopsNeitherTheProgramsTimersNorOtherHeaders`.
