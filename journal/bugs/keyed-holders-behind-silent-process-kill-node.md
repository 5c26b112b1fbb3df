# Keys that waited behind a silent process ran a node out of heap

Found by the tester of `twins`, a model.

**How it showed.** Under `permit[$x]@$p AND permit[$y]@$q AND permit[$z]@$r`, two processes passed one permit 16 million times, each time under a new key. A third
had heard nothing, and then took a permit. A node with 1 GiB of heap died, and died again after its restart.

**Cause.** `OverlapCollector` took every interval that might overlap the rise into the heap, and sorted them within one step.

**Fix.** Past 65,536 intervals, and 16 for each process, `TrackSets` walks the tracks on disk. It gathers for each track the ones that may overlap it, and
`HolderSets` searches those as before. A first try went through all partial sets on disk, which is exponential in a semaphore's permits. `ShelfRemainder` lets
each walk skip what earlier ones have passed, also behind a key that is held throughout.

**Cost.** Such a rise takes time linear in the keys times the processes, in turns. The case now ends `never-held` three minutes after the program, on a loaded machine.
Holders in groups that never talk still take quadratic time, or more.

**Test.** `SilentHolderTest`.
