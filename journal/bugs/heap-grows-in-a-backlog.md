# A node's heap grew to gigabytes while it read a backlog

Found by the audit's `ten-minutes-down`, and looked into by a model with the collector's log.

**How it showed.** On a busy machine, nodes took 2,300 and 3,423 MiB in two plays, with about 500 MiB live. With a fixed heap of 1 GiB the scenario passed.

**Cause.** G1 adds a region for every four slow pauses, and gives back only at the end of a marking, where garbage counts as used. A backlog promotes 60 to 150 MiB of garbage a second.

**A first fix fell short.** It marked a heap that had grown whenever its old part was under 60% full, and left 30% free. Nodes still took 1,677 MiB there, and 1,917 in a soak of two hours with faults.
G1 marks at three quarters of the heap, and leaves a tenth of it as garbage, so a larger heap looks fuller. And garbage alone could keep the old part full for a cycle,
which the node answered with 35% of free room above that garbage. A program with a node's flags and 520 MiB live, on busy cores, went from a heap of 976 MiB to 1,328 in one step, and on to 1,504.

**What is outside the heap.** 240 to 360 MiB under the standard load: the collector's tables (80), classes and code (115), mapped files (63), buffers and RocksDB. So the heap must stay under about 1,140.

**Fix.** The heap has a goal, and every marking shrinks a larger one towards it. The goal is 992 MiB until the old part has stayed above 864 MiB for two cycles, and then leaves 35% free above the least that it held.
The largest heap, and so every limit that goes by it, is as it was.

**Cost.** With between about 740 and 860 MiB in the old part, one marking follows another, where the heap used to grow.

**Measured.** That program's heap now reached 1,120 MiB, and 1,136 where a harsher one had reached 1,696. Twelve minutes of `soak --transport memory --retain 120 --faults nodes`, on five overloaded cores
where the nodes fell ever further behind, had heaps of up to 1,088 MiB and nodes of up to 1,402. Each was run once. `ten-minutes-down` and the two hours were not run again.

**Test.** `HeapSizingTest.theGarbageThatTheCollectorLeavesDoesNotTakeANodePastItsLimit`, where the heap reached 1,392 MiB before, and `itIsGivenBackThoughTheHeapIsMostlyFullOfGarbage`.
