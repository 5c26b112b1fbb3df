# An upload of 1,024-byte messages was 20 times slower

Found by the tester of `adapters`, a model.

**How it showed.** In a run, 60,000 such messages passed their deadline.

**Cause.** Every multiple of 1,000 or 1,024 bytes was taken for a limit, so each message waited for a notice.

**Fix.** One notice of the enclosed size tries the server's limit. If it arrives, the attempt encloses every request up to that size. The client's own limit comes from the attempt's options.

**Cost.** A round trip for each larger round size. Requests that really are at a limit, or are of a round size from 4 MiB, still wait for a notice each, and a server may log the notice that it refused.

**Test.** `RoundSizesTest`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
