# An envelope took a message over gRPC's limit

Found by the tester of `adapters`, a model.

**How it showed.** A chunk of exactly 4 MiB failed its call in a run.

**Cause.** The envelope adds 28 bytes, and an interceptor can see neither end's limit.

**Fix.** A message that its envelope would take past a multiple of 1,000 or 1,024 bytes goes bare. A request's stamp goes ahead in a notice, and a response's in a message of its own, which the client's tag says that it understands.

**Not taken.** A message of its own for requests too: a retry would replay it to a server without the adapter.

**Cost.** Such a request takes a round trip, unless the server [has shown that it has room](grpc-kilobyte-messages-crawl.md). A limit that is no such multiple can still be passed, unless it is the client's own on its requests. Reading the server's limit by reflection was [undone](grpc-drain-envelope-over-proxy-limit.md).

**Test.** `LargeMessageTest` and `RoundSizesTest`, whose `aRequestMayFillAServersLimitThatIsNotRound` is expected to fail.

**Since.** A long message [keeps its exact length](../grpc-without-notices.md#limits-on-size), under any limit: `SizeLimitTest`.
