# 10,000 keyed watches kill every node

Found by the tester of `guards`, a model, on real programs.

**How it showed.** The stated limit of watches, each on a flag of its own, ended all three nodes for want of heap.

**Cause.** `SharedHolds` had two arrays as long as the number of the watch's flag, so the heap grew with the square of the watches. A watch was also charged only for its processes, though its matcher takes about 30 KiB with none.

**Fix.** Those arrays are maps. Each matcher is charged to the run's grant, and watches that do not fit wait. Watches with no verdict now go before those whose verdict is merely not final, which would otherwise keep them waiting for ever.

**Tests.** `UnchargedHeapTest.aThousandKeyedWatchesStayWithinTheCharge` and `SharedMemoryTest.keyedWatchesOnFewProcessesWaitForMemoryAndLeaveRoomForAnotherRun`.

**Cost.** Runs with thousands of watches have smaller caches. Watches that share a matcher are charged as if they did not.
