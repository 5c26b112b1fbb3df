# Tuning the whole path

**Problem.** Once the checker kept up with the standard load, the debugger still took 4.8 cores, with
a p99 of 1.1 s. The targets are 2 cores, the application's rise included, and 100 ms.

Each row is **one run** of `./cutwatch soak --pairs 0` at scale 1, on a 32-core virtual machine whose
host was at times short of CPU. Only large differences mean anything. Threads' times are from
`/proc/*/schedstat`, and profiles from async-profiler.

## Compilers, pages and the third checker

Windows of 25 s on cold nodes. Ratis, gRPC, Jetty and Jackson run a great deal of code some tens of
times a second. By default it stays slow for long, first interpreted and then profiled, and then
keeps the optimising compiler (C2) busy.

| variant | cores | compilers, late in the run | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| the JVM's defaults | 4.78 | 0.35 | 70 | 1,086 |
| from here on, huge pages and early compilation; no C2 | 4.08 | under 0.02 | 37 | 532 |
| C2 only for listed packages | 3.74 | 0.09 | 33 | 677 |
| the same, with no profiling in the first compiler's code | 3.86 | 0.11 | 32 | 459 |
| from here on, no early third checker, and gathered news; high thresholds for C2, no list | 3.18 | 0.06 | 29 | 541 |
| **chosen**: the same, with no profiling (and the second checker in rounds of 25 ms) | 2.79 | 0.05 | 25 | 254 |
| only branches unprofiled, rounds of 50 ms, and a shipper's tick of 8 ms | 3.44 | 0.08 | 30 | 430 |

- Thresholds beat a list of packages, which would have kept C2 from TLS and from encoding a flood.
- In each of the first four runs the third node joined in, since both cold checkers were behind for
  a second. It now waits 15 s for nodes that are merely slow, and 1 s for one that is down.
- A checker woke at the first history of a sync, and then slept out its round while the other 599
  waited. It now lingers 0.3 ms. This was not timed alone.

## The tail

Logging late reports, collections, checkpoints and slow syncs on one clock showed that late reports
mostly came with young collections of 50 to 230 ms. Checkpoints (324 and 591 ms), the first suspect,
are covered by the other checker. A second run, in memory that the machine had already used, had
almost no slow collections: the cost was the first touch of the pages promoted into.

| variant, 60 s after one pair | p50, ms | p99, ms |
| --- | --- | --- |
| before (the host was also short of CPU) | 45 | 679 |
| **chosen**: `-XX:+AlwaysPreTouch` (and a newer checker) | 26 | 79 |

It costs up to 3.3 s at a node's start. The store's tails also grew by doubling, which filled the old
generation in 60 to 80 s even on a node with no checker. They now start at their last size.

## What did not help

| option | result |
| --- | --- |
| the second checker in rounds of 25 or 50 ms | 0.515 cores against 0.543, and 0.547 against 0.636: too little for the delay that it adds |
| a tick of 8 ms | the stores' threads went from 0.48 to 0.61 cores, for no visible gain |
| the parallel collector | young pauses of 17 to 23 ms at the median, against 18 to 20; full ones 133 to 199 ms, against 156 to 223 |
| promoting after one collection | the same pauses: 7 to 13 ms |
| preallocating the store's log | in a script, a sync took 1.2 to 1.4 ms against 1.6 to 2.0; not built |
| huge pages for the shipper | 135 MB resident, over its limit. Without them or the class archive, 114 MB |

## Faults

With `--faults nodes`, p99 was 10.3 s. A checker that stepped in or came back began far behind, and
catches up only a few times faster than live, so after a few faults none was level. A node now
starts from a peer's fresh checkpoint: 415 and 475 ms.

## What is left

3.9 cores against 2: the application's rise 1.2 to 1.8, two checkers 1.1, three stores 0.8, Raft 0.2,
the shipper 0.15. The stores' and shipper's profiles are flat, and their cost follows histories times
ticks, so a slower tick would trade it for a p50 that is already at its limit. Dropping the second
checker would save 0.5 cores, and put a pause into every failure. What came of each part since:
[the probe](probe-cost.md), [the checkers](checker-cost.md), [the stores](cheaper-data-path.md), [Raft](ledger-transport.md).
