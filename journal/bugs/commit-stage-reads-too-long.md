# In a flood, the `commit` stage reads too long

Open. A documented limit of [paced commits](../../docs/ledger.md#detections). Only the measurement is wrong: the detection is committed and delivered sooner than the stage says.

**Cause.** `Stopwatch` ends the stage when the outbox is answered. `DetectionBatches` puts that answer off until just before the next batch, so that the batch takes all that has been found.

**Not tried.** The answer could carry the time of the commit, but `Ledger.submit` has no result. Or the outbox could look up each timed detection whenever the ledger gains some.

**Test.** `CommitStageTest.itDoesInAFloodToo`, expected to fail. In its simulated time each stage past the burst reads 18 ms too long.
