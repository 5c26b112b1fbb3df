# `sendAsync` accepts a response before the program looks at it

Found by the tester of `clients`, a model.

**How it showed.** A client raised its flag before it joined the future of its grant. If the response had already arrived, the run was never held.

**Cause.** The stamp is accepted in the body handler, on the JDK's thread.

**A limit**, since [a response is received on arrival](../http-stamps.md#when-a-response-is-received). A subclass of `CompletableFuture` could accept in `join`, `get` and the like. But `allOf`, `anyOf` and `thenCompose` read a finished future's field, and call nothing. So `allOf(grant).join()` before the flag makes the same calls to the adapter as the planted bug does, and would become a false alarm. A future that stayed unfinished until a call would hang those.

**Test.** `ResponseBodyTest.aResponseThatNobodyHasJoinedHidesNoOverlapInRealTime`.
