# A stamp from outside the run can cost it its verdict

Found by reading the documents against the brief; the readers were models. Open: what follows is an argument, and no code was tried.

**Shows as** `incomplete` where `never-held` is true, after a process accepts a made-up stamp, or a direct stamp of another run with a very large Lamport time.

**Cause.** The stamp is damaged, or names a history that never arrives.

**Why no fix is sound for a made-up stamp.** Take two executions. In one an outsider sends some bytes. In the other a process of the run sends a true stamp, which is damaged into the same bytes,
or whose host has no shipper. The records are the same, and the second may hide a match, so both must have the gap. A secret key would not help: an outsider's noise still looks like damage.
Only the application knows which callers are outsiders, and it can leave their stamps unaccepted.

**Why none is for another run's.** The cluster cannot rule the stamp out later, for the same reason. So its 16 bytes must tell, and there are more run names than stamps: some pairs of runs always share one.
[More bits for the tag](../other-runs-stamps.md) would make that rarer, but they come from the check, which turns a needless gap into a wrong answer, or from the id, or from a longer stamp, for which callers have left no room.
Vector stamps carry the whole key.

**Tests,** expected to fail: `ForgedStampTest` and `RunTagTest`.
