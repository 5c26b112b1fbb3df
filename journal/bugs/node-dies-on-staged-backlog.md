# A backlog of flags that were busy in turn ran nodes out of heap

Found by the tester of `engine`, a model.

**How it showed.** With 120 keyed flags, each busy in one stage of a backlog, all three nodes died at a heap of 1 GiB.

**Cause.** Each flag had 16 `ChangeLog` rings of up to 4 MiB, which never shrank, were charged to nothing, and outlived their watches.

**Fix.** Rings start empty and lease from one `HeapAllowance`. Once half of it is used they shrink to what the last steps needed. A ring is freed with its last reader.

**Cost.** A watch whose ring cannot grow scans the histories, which is slower.

**Test.** `BoundedHeapTest.flagsThatAreBusyInTurnShareTheLogsAndFreeThem`.

## Scans made the time quadratic

On six busy cores the case had no verdict after 140 s. A watch that had fallen behind scanned to the end of each history, through all later stages.
Each log now keeps its highest Lamport time, even if it has no ring, and a scan ends there. The effort for 50 and 200 stages fell from 6M and 76M to 4M and 16M.
The case then took 48 and 59 s. Release 0.3.0 took 73 s in one play. A watch that is added late still scans all that was read before it.

**Test.** `UnevenBacklogTest.aWatchDoesNotScanWhatFollowsItsLastChange`.
