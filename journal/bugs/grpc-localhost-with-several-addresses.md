# gRPC took localhost for one server

Found by the tester of the probes and adapters, a model, as a lead.

**How it showed.** A first connection to a later address of `localhost` had no doubt, though a refusal at the first may have led to it.

**Cause.** `Route` trusted the name.

**Fix.** It trusts only the JVM's preferred loopback address, which is normally tried first.

**Cost.** One doubt for a server that listens only on `::1`.

**Test.** `RouteTest`.
