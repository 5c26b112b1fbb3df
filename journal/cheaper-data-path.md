# A cheaper data path, for one host and for a thousand

**Problem.** At scale 1 the stores and the shipper took 0.87 cores, of about 1.3 that the whole debugger
may have. And each history chose its stores alone, so a host sent a frame to nearly every node at each tick.

Figures are single runs on a quiet 32-core virtual machine, unless marked "shared". CPU is from
`measuring/experiments/data-path/threads.py`.

## Doing less

The three stores made about 20 passes over all histories at each tick, and a profile showed each
pass waiting on cache misses: 600 other JVMs run between two ticks.

| option | outcome |
| --- | --- |
| Send the third copy at one tick in five (now seven), and announce at once only to a store whose node reads | **Chosen.** The third store went from 0.25 to 0.07 cores. No timeout stands before it: a failure costs at most that interval |
| Ship at once only when a flag has changed | Not built. A detection needs its whole causal past, which runs through processes with no flags |
| Treat a host's frame as one unit, with one claim for each frame | Not built. Both stores would need the same frames, so claims for each history would remain as a second path, for repair and slow links. The profile put its gain at about 0.12 cores |
| Let one store forward to the next | Not built. It adds a hop, and a pause when the first fails |
| Touch a batch's objects in a short loop before the work; keep the two longest claims in the copy; reuse a history's tail; overwrite an old log, so that a sync grows no file | **Chosen**, together with the first row, and not timed apart. A busy store went from 0.24 to 0.18 cores |

Together: 0.875 cores before and 0.556 after, and a p50 of 24.4 ms before and 19.1 after.

A second round (reading a spool's bytes in the same pass as its length, one open for a write and its
sync, a longer log, the third copy at 80 ms instead of 50) showed **no gain** in its one run, which was
0.62. That run's disk threads were a third dearer than in any other, on all three stores.

What remains follows the tick, as does much of a checker's cost:

| tick | stores and shipper | whole debugger | p50, ms |
| --- | --- | --- | --- |
| 10 ms | 0.62 | 1.84 | 18.0 |
| 15 ms | 0.45 | 1.58 | 22.6 |
| 20 ms | 0.36 | 1.43 | 26.2 |

The delay rises by 0.8 of the tick, not by half, probably because a longer tick is also a longer burst
to check. 12 ms was chosen: these runs have one host and no network, and 15 would leave 2 ms for both.
The aim of 0.3 cores is missed.

## The shipper's compiler

The shipper ran with the first compiler alone, to save memory. On loopback the optimising compiler gained
nothing (0.110 cores against 0.117, for 17 MB), as the time is in cache misses. That hid the cost on every
real deployment: only that compiler uses the AES instructions. With TLS, 100 histories and 1.5M
messages a second (shared):

| flags | shipper | a store |
| --- | --- | --- |
| first compiler alone | 0.39 | |
| both, with a node's high thresholds | 0.19 | 0.19 |
| **chosen**: the same, with low thresholds for the cipher's classes | 0.095 | 0.15 |

Its memory was mostly the system's doing, which maps in 64 KiB around each page that is read. It now maps
only a spool's first 28 KiB, and beyond 1,000 spools only the header. With the first compiler alone,
2,000 spools took 112 MiB and 0.70 cores, and 5,000 took 136 MiB and a whole core (shared).

## Placing a host's histories together

| option | outcome |
| --- | --- |
| Hash the host's name | Not built. Stores would have to keep the name and agree on it, a reference to a history would not say where it is, and one large host would load three nodes |
| A table in the ledger, balanced by load | Not built. It is the only one that evens out busy groups, but each new process would wait for a commit |
| A node's successors on a ring as its second and third | Not built. Each store would have four peers, but one join would move all three copies of some histories |
| **A group in the top bits of the id** | Chosen. Placement stays a function of the id, and old ids still work |

The price is 12 random bits of the id within a group. Among 10,000 processes the chance of two equal ids
rises from about 2 in ten million to 1 in a million.

10,000 histories on 100 hosts and 20 stores, at 1.5M messages a second, in JVMs that were still compiling:

| | stores | shippers | histories on a store | age of a batch, p50 |
| --- | --- | --- | --- | --- |
| before | 20.2 cores | 9.4 | 1,442 to 1,554 | 18 ms |
| groups of 12, and all of the above at a tick of 10 ms | 10.3 | 5.9 | 1,176 to 1,764 | 15 ms |

Frames still dominate there, since a host's nine groups reach most of 20 stores. Larger groups would
spread less evenly.

## Storms

1,000 shippers dialled three cold stores over TLS. Before, the last history was confirmed after 19.7 s.
With handshakes on a thread of their own, 64 at a time, and random waits between dials, it was 10.7 s:
one thread's arithmetic. Callers beyond the 64 are closed, not left in the system's queue, where they
would time out and then be served for nothing.

## Dropping surplus copies

The simulation was made to demand that none is left, and 3 seeds of 1,500 failed: a crash can leave a
file that no manifest names. A store now gives each file that it finds a copy, which is then dropped
like any other.

## The result

`measuring/experiments/data-path/threads.py 40 20 ./cutwatch soak --seconds 50 --pairs 0 --seed 4`, three runs of
each commit in turn. CPU is that of the stores' threads and the whole shipper. The delay also reflects changes to the checker.

| commit | three stores, cores | shipper, cores | both | p50, ms | shipper, MiB |
| --- | --- | --- | --- | --- | --- |
| `adf46bb` (0.1.0) | 0.83, 0.70, 0.74 | 0.15, 0.14, 0.14 | 0.97, 0.85, 0.88 | 26.4, 25.4, 24.5 | 107 to 109 |
| `c487931` | 0.44, 0.43, 0.40 | 0.11, 0.10, 0.11 | 0.56, 0.53, 0.52 | 20.8, 19.7, 20.8 | 96 to 98 |

With the checker's and the probe's changes, at `466617f`, `soak --seconds 60 --pairs 1` gave 593,831 to 677,594 messages a second for each core,
against 337,303 to 374,920 in 0.1.0, three runs each in turn. The nodes and the shipper took 1.35 to 1.53 cores against 2.32 to 2.76. Part of the
rest was the method's: the window of a pair grew from 5 to 10 s, and so counts less of the service's compiling.
