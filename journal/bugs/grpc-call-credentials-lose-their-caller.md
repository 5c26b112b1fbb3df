# Call credentials did not see their caller

Found by the tester of `clients`, a model.

**How it showed.** With the user's token in a thread-local variable, every stream of requests was `UNAUTHENTICATED` in a run. With the token in gRPC's `Context`, every notice was refused, which left gaps.

**Cause.** A stream started on a timer's thread, and a notice ran in the root context.

**Fix.** A stream with call credentials starts on the caller's thread. A notice asks the credentials in the call's context. If that token is refused, it repeats the headers that its call left with. The other order [caused a bug](grpc-notice-spends-one-time-token.md).

**Not taken.** Starting every stream at once. A short stream would then always need a notice, and so stall at a server's limit on streams.

**Left open then.** Credentials that belong to the channel are hidden from an interceptor, and so still asked on the timer's thread, as in 0.3.0. If they read a thread-local variable, a stream is `UNAUTHENTICATED` in a run. The tester of the adapters' newest fixes, a model, showed it. Reflection on the channel would show them, so that such a stream could start at once. But then every short stream on a channel with credentials would need notices, and [stall at a limit on streams](grpc-stream-limit-stalls-every-stream.md). That harm would be new, and more common: gRPC itself asks on another thread while it connects.

**Cost.** A short stream with call credentials always needs a notice. A server sees one refused notice whenever a token that belongs to the caller's thread is wanted on another.

**Test.** `CredentialsTest`. `aChannelsCredentialsAreAskedOnTheCallersThread` is expected to fail.

**Since.** [The notices are gone](../grpc-without-notices.md), and a stream starts on its caller's thread. All of `CredentialsTest` passes.
