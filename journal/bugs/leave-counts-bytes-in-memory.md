# A leave counted bytes that its heir had only in memory

Found by the tester of the operator's tools, a model, first in a random run with no disk fault.

**How it showed.** One sync of a node took 1.5 s. Within a minute the other two left, each with status 0 and a clean `status`.
After a restart of the last node, a confirmed history had a hole for good. 0.3.0 does the same.

**Cause.** A page that two other stores had confirmed went to the partition at once. The log passed over it if the stream had let go of it first,
had skipped ahead, or the log's file had ended or failed. It was then on no disk until the next filing, up to a minute later.
A leave, the missing copies of `status`, repair and the end of a refill all go by what the partition has.

**Fix.** A partition gets a page only once it is confirmed and this store's log has synced it. Until then a mirror serves it from its cache, so no checker waits.
What the log passes over is a hole like any other: `status` counts it, a leave waits for it, and repair files it. The end of a log file no longer passes over anything.

**Cost.** A sync of over 0.3 s can cause a repair, and missing copies in `status` until that is done. A store whose disk refuses writes no longer serves new bytes
from memory to its peers. A checking node copies a page twice if the other two have confirmed it first. No format has changed.

**Test.** `UnsyncedPagesTest`.
