# A gRPC handler never heard the events that it triggered

Found by the tester of `clients`, a model. 0.3.0 has it too.

**How it showed.** An interceptor called `triggerEvent` to get back to its call's thread. In a run the call hung until its deadline.

**Cause.** The adapter's listener forwards each callback by hand, and lacked `onEvent`.

**Fix.** It forwards that too. In grpc-java 1.85.1 neither end's listener has another.

**Cost.** None.

**Test.** `ServersViewTest.aHandlerHearsTheEventsThatItTriggers`.
