# A backlog of flags that were busy in turn ran nodes out of heap

Found by the tester of `engine`, a model.

**How it showed.** With 120 keyed flags, each busy in one stage of a backlog, all three nodes died at a heap of 1 GiB.

**Cause.** Each flag had 16 `ChangeLog` rings of up to 4 MiB, which never shrank, were charged to nothing, and outlived their watches.

**Fix.** Rings start empty and lease from one `HeapAllowance`. Once half of it is used they shrink to what the last steps needed. A ring is freed with its last reader.

**Cost.** A watch whose ring cannot grow scans the histories, which is slower.

**Test.** `BoundedHeapTest.flagsThatAreBusyInTurnShareTheLogsAndFreeThem`.
