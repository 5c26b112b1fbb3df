# A job that fails is tried again for ever

Found by the design review, by a model, from reading and from the flag names that killed every node.

**How it showed.** An input that exhausted the heap ended each node that took it over, and again at each restart. An exception in one watch stopped all watches of its job, and no verdict came.

**Cause.** `RunChecker` answered every failure by opening the same checker again, and a node remembered nothing of why it had ended.

**Fix.** `JobFailures` counts exceptions by the watch in whose turn they came. `HeapInquest` weighs the checkers before a node ends, and `Exhaustions` keeps the result on disk. `UncheckedWatches` gives what keeps failing a gap. That gap is never final, so a wrong blame loses no answer. A history whose peers overflow its band is now unreadable from there on, like a corrupt one.

**Still open.** On a real node of 256 MiB, with at least 1,200 keyed watches and 90,000 flag names, the weighing blamed no job in four tries. With no free region, each allocation costs several full collections, so hardly any code runs. A reserve of 2 MiB did not help, nor did a whole region behind a soft reference. Weighing before the heap is full has not been tried.

Marking every job that was open at an exit was considered. It would condemn the runs beside the guilty one.

**Tests.** `FailingJobTest`.

**Cost.** A node with an exhausted heap ends up to 10 s later. Giving up a watch makes the job read its run again from the base, up to twice.
