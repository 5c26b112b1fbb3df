# Ninety small runs did not fit in 1 GiB

Found by `many-runs 90 100`, which killed two nodes of three. The first fix raised each run's charge, so that only 78 were checked.

**Cause.** In a heap dump with 78 runs, the largest item was 156 MiB of `Handoffs.answers`: 64 KiB for each of a checker's 32 shards, though a run of up to 1,000 processes uses at most 8.

**Fix.** A shard makes that table at its first answer. That saves at least 1.5 MiB a run on 16 cores, and the charge is 1 MiB less.

**Cost.** None found. With 1 GiB, runs beyond 92 still wait for memory.

**Test.** `MemoryAccountTest.ninetyRunsAreAllAdmitted`. It checks the charge; `many-runs 90 100` checks the heap.
