# A short burst under 600 watches ran nodes out of heap

Found by the tester of `engine`, a model.

**How it showed.** 28,000 changes of a flag that 600 watches named killed the nodes that checked the run.

**Cause.** Each of a watch's parts made its own objects for up to 8,192 changes, and kept them and its sort arrays after matching them.
Each part also had a cursor in each process, of which `WatchSizes` counted one part's, up to 1,000 processes.

**Fix.** `PendingChanges` leases from a `HeapAllowance`, and frees all when it is drained. `Watches` divides a watch only while the further parts fit in a quarter
of the checker's memory. `WatchSizes` counts every process, and the terms of a long condition.

**Cost.** Later watches of a run with very many are checked on one thread each. In a run of over 1,000 processes, fewer watches are admitted at once.

**Tests.** `BoundedHeapTest.watchesKeepNoChangesThatTheyHaveMatched`, `WatchSizesTest`.
