# The notice that tries a limit can make a proxy drop its connection

Found by the tester of the adapters' newest fixes, a model.

**How it shows.** A gateway in grpc-java takes 1 MiB, and uploads send chunks of exactly that. In a run, 12 to 41 of 100 failed with `INTERNAL` or `UNAVAILABLE`. With 0.3.0 all fail, by their envelopes.

**Cause.** Each stream [tries the limit](grpc-kilobyte-messages-crawl.md) with a notice that is over it. gRPC closes that notice's stream. If the gateway's own `close` races with that, Netty writes trailers twice and fails the connection.

**Not taken.** No fix was built. Without the trial, every upload of round chunks crawls again. A channel that remembered a refused size would still risk its connection once. And a refusal can arrive as a bare `CANCELLED`, so one that had another cause would slow all of the channel's later streams.

**Test.** `RoundSizesTest.noNoticeIsOverAProxysLimit`, which is expected to fail. It shows the oversized notice, not the race in gRPC.

**Since.** [The notices are gone](../grpc-without-notices.md), and nothing tries a limit: `SizeLimitTest`.
