# The JVM's settings for a node

**Problem.** The compilers took 0.1 cores of a cluster's 1.4 in a soak of 60 s. A node passed 1.5 GiB on a busy machine, and a heap that grew stopped it for up to 0.4 s.

Runs are `soak --transport memory --seconds 60 --pairs 0 --seed 7` on a virtual machine of 8 cores, one each unless two figures are given. The same run differed by 10%, so
the threads' own times (`/proc/*/schedstat`) were compared too.

## Compilers

Nothing won here; [counting less](fixed-costs.md#the-compilers) did later. In a node's window the first compiler compiles about 1,800 methods and the second 400.

| flags | cores | compilers | p99, ms | |
| --- | --- | --- | --- | --- |
| **kept** | 1.50, 1.47; a later build 1.30, 1.26 | 0.09-0.12 | 22-24 | |
| only the optimising compiler (C2), after 30 calls, and later for start-up code | 1.63, 1.41 | 0.15 | 44, 33 | see below |
| the same after 15 calls | 1.48 | 0.11 | 66 | |
| only the first compiler (40 s) | 1.87 against 1.46 | 0.02 | 30 | the checker takes half as much again |
| C2 after 15,000 calls, not 100,000 | 1.46 (later build) | 0.16 | 25 | |
| C2 after 500,000 | 1.45 (later build) | 0.09 | 26 | the checker is slower |
| profiling on | 1.40, 1.34 (later build) | 0.10-0.11 | 23-25 | the checker gains 5 to 13%, and the rest loses as much. At 1,800 processes, 4.04 cores either way |
| only branches profiled | 1.27 (later build) | 0.09 | 24 | |
| profiling on, and C2 after 200 calls, or after 300 for the checker and the store | 1.71, 1.61 | 0.33, 0.27 | about 300 | two soaks at once, against 1.43 and 1.80. It compiles everything twice |

**C2 alone looked like the answer.** At a twentieth of the load, all other threads took 30% less, and a commit 2.5 ms against 4.8: its code touches fewer cache lines. But it
compiles 7,000 methods before it is done. On two cores at a tenth of the load, that made 1.84 cores and a p99 of 1.5 s, against 0.90 and 0.46 s. With faults it was 4.7 cores against 3.4, since each restart pays again.
Less inlining did not make it cheaper. A long run on large machines may gain from `CUTWATCH_JAVA_OPTS="-XX:-TieredCompilation -XX:CompileThreshold=30"`, which was not run for over 80 s.

Archiving a node's classes too took `cluster up` from 3.0 to 2.4 s, but the archive took 14 s longer to make. It was not kept. The serial collector took 1.53 cores against G1's 1.60, side by side, but it
cannot clear its old part without a long stop. The heap already had huge pages.

## The heap's size

| what the collector's log showed | why |
| --- | --- |
| in a flood the heap grew from 1,056 to 1,248 MiB with under 600 in use | G1 adds a region whenever pauses pass a share of the time. It scales that share by the heap's part of its maximum, so `GCTimeRatio=1` meant 3.6%. No flag turns this off |
| at 1,800 processes, four collections a second and a marking every 2.5 s, for 0.11 cores | a heap that has grown by need is 90% full, which is above the level at which it is marked |
| pauses of 50 to 100 ms at the end of a marking | `AlwaysPreTouch` touches all that is added, in the pause |

No fixed ratio serves. Garbage counts as used when G1 resizes, so asking for more free room than the marking leaves would grow a heap for ever.

So the node looks five times a second (`HeapSizing`; [why so often](bugs/heap-grows-in-a-backlog.md)). It holds the heap to a goal, by concurrent markings and by the free room that they leave. The figures below are of its first form, which went by ratios alone.
In place of the flag, it touches the initial heap by allocating arrays, and that heap is 896 MiB, not 1,024.

| | before | after |
| --- | --- | --- |
| standard load: peak resident | 1,241-1,244 MiB | 995-1,000 MiB |
| a flood, with a maximum heap of about 30 GiB | up to 1,500 MiB | up to 1,373 MiB |
| 1,800 processes, on a saturated machine: the collector's cores on a node | 0.12-0.13 | 0.09-0.11 |
| the same: the pause in which the heap grows | 50-100 ms for 30 to 50 MiB | 53-61 ms for 370 to 460 MiB |

Collections that first touch the new memory took up to 0.1 s there. It was not run at 10,030 processes, nor for two hours.
