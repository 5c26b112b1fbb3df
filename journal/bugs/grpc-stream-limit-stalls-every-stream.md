# At a server's limit on concurrent streams, gRPC streams stall

Found by the tester of `clients`, a model.

**How it showed.** With a limit of 100, 300 short streams took 5 s in a run and 0.4 s outside one, and missed their deadlines. A correct handover over such a stream was detected.

**Cause.** A notice is a call of its own on the same connection. The streams that hold every slot wait for notices that queue behind them, for 2 s.

**Left open then.** The false alarm [is now a gap](grpc-lost-request-stamp-false-alarm.md). The wait remains.

**Not taken.** An interceptor can open no second connection, and is not told the limit. Agreeing to envelopes in early response headers would turn off gRPC's retries for the call. Giving up sooner would lose stamps on a busy client. A server could tell its limit on streams as it tells that on sizes, but only in the answer to a notice, which is what the first burst cannot get.

**Test.** `StreamLimitTest`. `theLastStreamIsStamped` is expected to fail.

**Since.** [The notices are gone](../grpc-without-notices.md), and `StreamLimitTest` passes.
