# A node's heap grew to gigabytes while it read a backlog

Found by the audit's `ten-minutes-down`, and looked into by a model with the collector's log.

**How it showed.** On a busy machine, nodes took 2,300 and 3,423 MiB in two plays, with about 500 MiB live. With a fixed heap of 1 GiB the scenario passed.

**Cause.** G1 adds a region for every four slow pauses, and gives back only at the end of a marking, where garbage counts as used. A backlog promotes 60 to 150 MiB of garbage a second.
So the markings that `HeapSizing` asked for found the heap full, gave back nothing, and made the larger size the new measure.

**Fix.** A heap that has grown by a twelfth is also marked when its old part is under 60% full, as it is just after the garbage has gone. That marking leaves 30% free.
The node looks five times a second. With one look a second and half full, it missed most such moments, and a node still took 1,694 MiB.

**Still open.** Two more plays, with about nine threads ready for each core, had nodes of up to 1,547 MiB with `direct` stamps and 1,677 with `vector`, where the limit is 1,536. All else was right in every play.
It was not played on an idle machine. With a fixed heap of 1 GiB a node took 1,292 MiB, and a shipper never passed 97.

**Cost.** More markings while a heap is growing.

**Test.** `HeapSizingTest.itIsGivenBackThoughTheHeapIsMostlyFullOfGarbage`.
