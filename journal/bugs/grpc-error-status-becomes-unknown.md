# The adapter answered a handler's exception before the server's interceptor could

Found by the tester of `clients`, a model.

**How it showed.** `NOT_FOUND` became `UNKNOWN` under `TransmitStatusRuntimeExceptionInterceptor`.

**Cause.** To stamp the failure, the adapter closed the call itself.

**Fix.** It does so only if the stack shows no interceptor between it and gRPC. Otherwise it rethrows, with the stamp in the trailers of a plain `StatusRuntimeException`.

**Cost.** Under an outer interceptor that wraps the listener, other exceptions have no stamp, and are counted.

**Test.** `GrpcVerdictsTest.anExceptionThatAnOuterInterceptorAnswersKeepsItsStatusAndIsStamped`.

**Since.** The adapter [leaves every exception alone](../grpc-without-notices.md#smaller-decisions), and puts its stamp on the board.
