# Workers that share a name and restart together could lose their past

Found by the tester of this round's changes to the search, a model. [Hearing the newest copy](restart-takes-a-namesakes-history.md) had caused it.

**How it showed.** Three workers named `w` exited and were started again at once, round after round. Soon a fourth history appeared, which had heard nothing, and its `NOT paused` was a false alarm.

**Cause.** A restart held the dead copy that it was ending with both locks, as a living owner does. A sibling took it for alive, found no free history, and created one.

**Fix.** It holds the copy as a sealer does, so the sibling waits and then continues it. A shipper does not wait for such a hold at a finish, so the restart looks for the finish again
before it accepts the copy's stamp, and records damage in its place if the run has finished. That window has no test.

**Cost.** A sibling waits for one sync. A restart of such a name within milliseconds of the finish leaves a gap, now in Python too.

**Tests.** `PoolTest`, in Java and in Python.
