# A retry of a gRPC stream hid an overlap

Found by the tester of `adapters`, a model.

**How it showed.** A client sent a grant, lowered its flag and sent one more message. After a retry the run ended `never-held`.

**Cause.** The new attempt's headers had the stamp of the last replayed step, which the server accepted before the first.

**Fix.** The headers keep the stream's first stamp. Another header lists the stamp of each run of steps, and the server accepts each with its step.

**Cost.** The list stops at 1 KB, since headers have a limit. Later requests of a replay [leave a gap](grpc-lost-request-stamp-false-alarm.md). A server of 0.3.0 does not read the list, and counts what is replayed.

**Test.** `RetryTest.eachReplayedStepHasItsOwnStamp`.
