# Many flag names kill every node

Found by the tester of `guards`, a model, on real programs.

**How it showed.** 600 processes with 100 flag names each, or 2 MB of history, ended all three nodes for want of heap.

**Cause.** Each band of 64 histories had counters for every name of the run. Two arrays of each history were sized in the same way. No run was charged for them, nor for the names or the peers.

**Fix.** Each history counts only the names that it has declared. Names, declarations and peers are charged to the run's grant, so caches shrink to make room, and a run that needs over half the heap waits.

**Tests.** `UnchargedHeapTest.flagNamesOfEachProcessStayWithinTheCharge` and `SharedMemoryTest.aRunWhoseFlagNamesOutgrowTheHeapStopsAndSaysSo`.

**Cost.** Counting a change follows two more pointers, which was not timed. Snapshots have a new version.
