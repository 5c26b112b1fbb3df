# A call that its context cancelled ended with another status

Found by the tester of `clients`, a model.

**How it showed.** A context that was cancelled with a `TimeoutException` gave `CANCELLED` in a run, and `DEADLINE_EXCEEDED` outside one. And `sendMessage` after `cancel` threw nothing.

**Cause.** The adapter cancels in gRPC's place, to send its notice first, and did so with a plain `cancel`. Steps after it were dropped before gRPC could refuse them.

**Fix.** The listener hears the status that gRPC derives from the context. A step after the caller's own `cancel` or `halfClose` throws, as in gRPC.

**Cost.** None.

**Test.** `CallersViewTest.aContextsCauseDecidesTheStatus` and `aCallThatItsCallerEndedRefusesFurtherSteps`.
