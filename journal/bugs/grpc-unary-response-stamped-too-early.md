# A flag that fell between a unary `onNext` and `onCompleted` was a false alarm

Found by the tester of `clients`, a model.

**How it showed.** A handler gave its answer, let go, and completed. A client that acted in its own `onNext` was reported with it.

**Cause.** The response was stamped at `onNext`, but since 1.48 gRPC sends a method's one response only as the call closes.

**Fix.** Such a server says so in a header. The client then accepts the trailers, which are right behind the response, before it delivers the response.

**Not taken.** Holding the response at the server: the application may reuse it after `onNext`, and an outer interceptor may close the call without it.

**Cost.** One more header. Both ends need the new adapter.

**Test.** `SoleResponseTest`.
