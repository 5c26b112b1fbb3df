# One run keeps the memory that another needs

Found by the tester of the operator's tools, a model. It came with the charge for matchers. The twins were found by reading.

**How it showed.** On 256 MiB, a live run had 3,000 keyed watches. A later run with 100 got only 32 of its detections, and the rest waited for its finish.

**Cause.** The account gave memory to whoever asked first, and never took it back. So did it for terms, and for whole runs: one that did not fit waited as long as the others were busy.
Matchers also kept their memory while their own run's processes and flag names grew, so the two together could pass the heap.

**Fix.** `FairPool` owes each run an equal part of the terms and of the matchers' memory, and a run that has more lets watches go. Matchers give way to processes and names. Busy runs that do not fit together take turns, by `MemoryTurns`.

**Two bugs of the first fix,** found by a model that reviewed it. A run was owed only the watches that fitted an equal part, so one larger watch lost everything; the watches are now dealt out one at a time.
And a run with waiting watches never rested, so an idle one kept its part for ever; it now rests, and comes back when there is room or after five minutes.

**Two more,** found by a tester of this fix, a model: [a resting run was overlooked](rested-run-waits-behind-idle-one.md), and [trimming stops](other-run-stops-trimming.md).

**Cost.** A watch that was let go is checked again from the base, and its run is not trimmed while it waits. Runs that take turns are each closed for 30 s or more at a time.

**Tests.** `SharedMemoryTest.aRunWithTooManyWatchesGivesALaterOneItsFairPart` and `busyRunsThatDoNotFitTogetherTakeTurns`, `anIdleRunWhoseWatchesWaitLeavesItsPartToALiveOneAndComesBackForThem`, and `MemoryAccountTest`.
