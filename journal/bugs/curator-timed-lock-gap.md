# A short stall of ZooKeeper left a gap at a timed acquire

Found by the tester of `adapters`, a model.

**How it showed.** With `acquire(1, SECONDS)`, a pause of 1.3 s just after a grant made the run incomplete.

**Cause.** The read of the stamps was given only what was left of the timeout, or 1 s.

**Fix.** It has 10 s again, as for any other acquire. Curator's own timeout does not limit the wait for the server either.

**Cost.** A timed acquire can return up to 10 s late if ZooKeeper stalls just after the grant.

**Test.** `HandoverTest.aStallThatOutlastsATimedAcquireLeavesNoGap`.

**Since then.** No read or write is awaited for over 0.5 s. One that takes longer is a doubt, which is a gap only if a match depends on it: see [turns](../handover-turns.md).
