# `close(1 s)` took 11 s while the broker was away

Found by the tester of `adapters`, a model.

**How it showed.** The rebalance callback waited 10 s for its stamp's write.

**Cause.** A listener is not told the application's limit.

**Fix.** A release waits 0.5 s, and the write goes on in the background. An assignment waits no longer than the consumer's own settings allow.

**Cost.** A limit can still be passed by 0.5 s, and the JVM's exit waits up to 2 s for a write. An assignment waits up to 10 s inside `poll`, as a stamp cannot be accepted after the fact.

**Test.** `PartitionOwnershipTest.aReleaseWhileTheBrokerIsAwayReturnsAndItsStampStillArrives`.

**Since then.** No read or write is awaited for over 0.5 s. One that takes longer is a doubt, which is a gap only if a match depends on it: see [turns](../handover-turns.md).
