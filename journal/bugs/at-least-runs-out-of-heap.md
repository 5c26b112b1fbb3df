# `AT LEAST` ran a node out of heap behind a silent process

Found by the tester of `engine`, a model.

**How it showed.** Two processes passed a lock 10 million times while a third heard nothing. When that one took the lock, every node died, and again after a restart.

**Cause.** `LastStartSearch` listed every interval that might overlap the last start before it chose any.

**Fix.** The list leases its heap from the run's `HeapAllowance`. If that is refused, `Branches` forces each candidate in turn, with one cursor for each
process, and searches the few that are left. Its order is that in which `Selection` prefers results, so a checker with less heap reports the same match.
`KeyChoice` remembers only 1,024 keys.

**Rejected.** Charging alone would turn the crash into a hang. A window of each process's first candidates makes the result depend on the window's size.

**Cost.** Past the allowance, each candidate needs a search of its own. Over several groups that never talk, the time grows with the product of their intervals.

**Test.** `BoundedHeapTest.intervalsBehindASilentProcessWaitOnDisk`.
