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

## The same case behind a backlog

**How it showed.** On six busy cores the case had no detection after 120 s. Release 0.3.0 passed it there in 34 s.

**Cause.** The silent process's start has the lowest Lamport time, so a checker that is behind takes it first. Its match then waits for the backlog.
Each batch of changes moved the sweep back, and each sweep filled the allowance with candidates to find that match again.

| tried | effort for 20,000 and 80,000 turns | result |
| --- | --- | --- |
| as it was | 18M, 120M; with `HOLDS` 22M, 154M | |
| stop the sweep at the first start that would have to wait | 15M, 61M | Still no detection in time: each sweep's `PrefixCover` began again at the first interval. Doubtful hand-overs cost over three times as much as stamped ones |
| go back only for a start that has enough rivals before the waiting match | 9M, 37M, also with `HOLDS` | The case passed in 32 s. But finding each source's first rival cost groups that never talk 3.1M, against 1.7M |
| the same, asking only about each source's last change before the match | under five times as much for four times the turns | Chosen |

**Still open.** With the chosen form the case was played twice. Beside a second cluster and a test suite on the same six cores, it again had no detection after 120 s. Without those it passed in 30 s.
The failed play was not profiled, and the passes may have had little backlog. So only the test shows the gain, and a further cause is not ruled out.

**Test.** `UnevenBacklogTest`.
