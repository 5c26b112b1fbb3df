# gRPC's retry replayed envelopes to a server without the adapter

Found by the tester of `adapters`, a model.

**How it showed.** A server was killed in an upload. Its replacement stored 66 bytes for 10.

**Cause.** Envelopes were agreed once for each call, but retries and hedges happen beneath the interceptor.

**Fix.** A stream tracer gives each attempt its own id. A message is enclosed only while the attempt that agreed is the only one open, which is decided each time that gRPC marshals it. A retry's headers carry [the stamps of what is replayed](grpc-retry-hides-overlap.md), and it asks about envelopes again.

**Cost.** A hedged stream's requests have no stamps while two attempts are open.

**Test.** `RetryTest`.
