# The node's checking loop, its memory and its collector

**Problem.** The loop around the checker read the system clock in dozens of places, so the simulator ran a model of it. It waited at three points: a round of at least 3 ms,
a pause of 0.3 ms to gather input, and a second racer that dozed for 100 ms and then held its commits back for 40 more. Memory went by halves to whoever came first, and could not be taken back.

All figures are from `soak --transport memory --pairs 0 --seed 1` on the standard load, three runs of 25 s each. Four soaks ran at once, each on 8 virtual cores
of one machine with one disk, so the cores are higher than those of a soak alone. They are those of all nodes and the shipper.

## A state machine

`RunChecker` and `CheckerHost` are agents: a step takes the time, and says how long the next may wait. A node gives each a thread, and the simulator steps the same
code in its own time, with a ledger replica for each node. The planted checkpoint bug is now in the fake ledger, which confirms too early, and fails 40 of 150 seeds.

Agents on one shared pool were considered and not built: a checker's step may wait for the disk or run long, and two such would silence every run on a node of 2 cores.

## The second racer

It now trails: at each round it is given what came during the round before. It then finds the first's detections in the ledger, and neither proves nor sends them.
That one rule replaces the doze and the holding back, and has no mode to switch after a failure.

| round | store | cores | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| none | by history | 1.78-2.03 | 17.3-20.5 | 34-44 |
| 15 ms | by history | 1.60-1.84 | 19.0-21.2 | 33-46 |
| 40 ms | by history | 1.59-1.79 | 18.8-20.7 | 39-50 |
| none | pages | 2.21-2.25 | 12.4-13.2 | 29-33 |
| **15 ms** | pages | 1.89-2.01 | 13.0-13.4 | 32-37 |

The round was later made 25 ms: one of 30 saved 2 to 13% of the cores on [virtual machines](shapes.md#the-tick), which is within their noise.

With pages, the gain is mostly the ledger's, which no longer commits each detection twice; the checkers' threads gain a third of it at most.
With `--faults nodes`, p99 during a fault was 88, 93 and 111 ms. The rounds stay while the first racer is down, which shows as 30 ms of `causes` at p99.

The medians of the stages, in ms: spool 2.8, wire 0.2, sync 1.5, causes 0.1, search 1.8, commit 4.3 to 5.9, delivery under 1. So the targets of 10 and 25 ms are missed, chiefly in the
commit and the syncs (p99 13 to 17 and 9 to 12 ms). The target of 0.6 cores is missed too: two checkers take 0.75, three stores 0.5, Raft 0.35 and the compiler 0.1.

Eight shards in place of one cost 0.2 to 0.3 cores while every shard went through all changes, and 0.06 to 0.09 after that.

## The collector

With one shard and the store by history. Pauses are those after the first 15 s.

| flags | cores | pauses: median, longest, ms | resident, MiB |
| --- | --- | --- | --- |
| serial, 128 MiB young | 1.60-1.84 | 5.5-6.1, 15 | 1,200 |
| serial, 48 MiB young, promoting after one collection | 1.59-1.66 | 3.5, 9 | 1,200 |
| G1 | 1.65-1.74 | 4.7-5.6, 16 | 1,240 |
| ZGC | 1.83-2.01 | not read | 3,260, since it maps the heap three times |
| serial, with the JVM's usual compile thresholds and profiling | 1.82-1.95 | 5.7-6.0, 17 | 1,220 |

The serial collector is as cheap, but it can neither grow a heap nor clear its old part without a stop of 0.3 s or more, which runs this short do not reach. So it is G1, from 1 GiB
to half of the machine. Its longest pause was then 10 to 11 ms on the standard load, and 13 to 77 ms in the runs with faults. The compiler's flags stay as they were.

**What failed.** With G1's own sizing, the burst of collections at a run's start took the heap from 1 to 1.8 GiB in one pause of 392 ms, and the young part then grew to 700 MiB: 2 GiB resident.
The young part is now fixed, and the heap grows a region at a time.

**What is left.** At 10,030 processes and 15M messages a second, on nodes that saw 8 cores and 32 GiB, the heap grew to 4.2 GiB with no option. But the checkers fell behind at the start, and had
reported no plant after a minute, in three runs of three. Stack samples at 5M showed them reading their backlog from the store's segments and waiting for the index's one lock. Pauses there had a
median of 13 to 15 ms, and reached 111 to 309 ms at the end of a marking, when the heap grows.

[The JVM's settings](jvm.md) takes up the heap's growth, and the compilers.

## Memory

One account grants half of the heap, and a checker is resized in place when others come or go. Reopening it from a snapshot would have stalled both racers at once.
`measuring/benchmarks/many-runs 90 60` with a heap of 1 GiB, one run: about 60 checkers on each node, none behind, 1.24 GiB resident, and every verdict right 2.6 s after the finish.

`-XX:+ExitOnOutOfMemoryError` would exit with 3, which here means "incomplete", and misses a heap that is collected for ever. `HeapWatch` watches a soft reference and the collector's time instead.
