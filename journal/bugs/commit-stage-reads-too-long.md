# In a flood, the `commit` stage read too long

A side effect of [paced commits](../../docs/ledger.md#detections). Only the measurement was wrong: the detection was committed and delivered sooner than the stage said.

**Cause.** `Stopwatch` ended the stage when the outbox was answered. `DetectionBatches` puts that answer off until just before the next batch, so that the batch takes all that has been found.

**Fix.** `Ledger.record` takes what to run at the commit itself, apart from the answer. The ledger's listeners would not have done, since they are paced too, by up to 50 ms.

**Test.** `CommitStageTest.itDoesInAFloodToo`. In its simulated time each stage past the burst read 18 ms too long, and is now exact.
