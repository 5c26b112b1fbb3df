# A stamp from outside the run can cost it its verdict

Found by reading the documents against the requirements; the readers were models. **Mended for a stamp that fails its check. For a sound one it is a limit.**

**Shows as** `incomplete` where `never-held` is true, after a process accepts a made-up stamp, or a direct stamp of another run with a very large Lamport time.

**Cause.** The stamp is damaged, or names a history that never arrives.

**Fix.** A damaged stamp, or another run's with no tag, is now a [doubt](../doubts.md): no gap unless a match depends on it. A sound one no longer hides an overlap in real time once the run has finished and no host lists its history.

**Why a sound one must stay a gap.** Take two executions. In one an outsider makes up a stamp. In the other the same bytes come from a process whose host has no shipper, and which shares a name of the roster.
The records are the same, and the second may have a match in that process, so both must have the gap. A secret key would tell them apart, but every process and adapter would have to be given it, and stamps are meant to catch accidents.
Only the application knows which callers are outsiders, and it can leave their stamps unaccepted.

**Why that can happen to another run's.** The cluster cannot rule the stamp out later, for the same reason. So its 16 bytes must tell, and there are more run names than stamps: some pairs of runs always share one.
[More bits for the tag](../other-runs-stamps.md) would make that rarer, but they come from the check, which turns a needless gap into a wrong answer, or from the id, or from a longer stamp, for which callers have left no room.
Vector stamps carry the whole key.

**Tests.** `ForgedStampTest` and `RunTagTest`.
