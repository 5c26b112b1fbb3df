# A late answer to a failed attempt took its retry's envelopes away

Found by the tester of the adapters' newest fixes, a model.

**How it showed.** gRPC retried a stream, and the answer to the first attempt's notice came after the second's. The requests left with no stamp, and the run was `incomplete`.

**Cause.** Whichever answer came last named the attempt that opens envelopes.

**Fix.** An answer counts only while its attempt is open.

**Test.** `LateAnswerTest`.

**Since.** [The notices are gone](../grpc-without-notices.md), and with them this cause.
