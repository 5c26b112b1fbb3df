# Loads that the product was not tuned to

**Problem.** Every figure came from one generator, and the checker had learned its habits. The [other shapes](../docs/soak.md#other-shapes) were built to show that, and to judge the new engine.

All runs are `soak --transport memory --shape SHAPE --seconds 40 --warm-up 20 --pairs 0 --seed 7`, each alone on a virtual machine of 8 cores. `queued` had `--lag 20`, and `cells` `--scale 3`:
1,800 processes and 900,000 messages a second. `7494040` ran under the `soak` of `e9a2199`. Cores are those of the nodes and the shipper. The same run differed by 30% between machines, so only large differences mean anything.

## The last release

No run had a false alarm or a wrong verdict.

| shape | cores | p50, ms | p99, ms | plants that came late |
| --- | --- | --- | --- | --- |
| `standard`, six runs | 1.74-2.28 | 19-28 | 38-71 | 0 |
| `queued` | 4.09 | 30,560 | 80,597 | 180 |
| `brokered`, two runs | 2.46, 2.63 | 29, 30 | 99, 118 | 0 |
| `quorums` | 3.95 | 104 | 165,781 | 218 |
| `churning`, two runs | 2.89, 3.55 | 185, 437 | 302, 1,116 | 0 |
| `buggy`, two runs | 4.08, 4.50 | 17,447, 13,985 | 45,978, 47,096 | 1,023, 1,627 |
| `cells`, two runs | 2.93, 3.25 | 35, 39 | 71, 113 | 0 |

[The last section](#the-new-engine-before-it-was-tuned) has the same for the new engine as it then was. It wins where the old one had guessed or grown old.
**On the standard load it does not.** In six pairs on the same machine it took 4 to 20% more CPU, for about 2 ms less at the median.

## Where the standard load's CPU goes

One node that checks and leads the ledger, from 10 s of samples at 40 detections a second. The roofline is what the work would take on a core that did nothing else: 1.5M messages of 2.9 bytes a second,
at the costs of [windows](windows.md) and [pages](pages.md).

| stage | cores | roofline | why the gap |
| --- | --- | --- | --- |
| decoding into the index | 0.13 | 0.02: 13 ns a message | 600 rings, all cold at each tick |
| telling the senders | 0.04 | 0.03: one overlapped miss a message | |
| keyed watches, searches included | 0.19 | 0.05: ten dependent misses for each of 50,000 rises, at 100 ns | a miss costs 180 to 400 ns here |
| proofs and joins | 0.05 | about 0 | code that runs 40 times a second is never well compiled |
| other watches, and the step itself | 0.10 | 0.01 | |
| store and its log | 0.21 | 0.01, and 100 syncs a second | waking threads, and system calls |
| Raft and HTTP | 0.25 | 40 syncs a second | some 5 ms for each commit, over seven threads |
| compiler | 0.10 | 0 | the JVM was 30 s old |

So the checker is half of such a node, and no part of it stands out. A faster search could not have reached 0.6 cores for the whole cluster: the third node, which checks nothing, takes 0.2 to 0.3 alone.

## The tick

| machine | 5 ms: cores; p50, p99 | 10 ms | `7494040`, 12 ms |
| --- | --- | --- | --- |
| 1 | 2.92; 21, 52 | 2.51; 25, 61 | 2.28; 28, 71 |
| 2 | 2.39; 15, 44 | 1.83; 17, 30 | 1.76; 22, 45 |
| 3 | 2.27; 14, 26 | 1.95; 19, 34 | 1.78; 19, 38 |

Neither meets the delay's target, so the cheaper was chosen. At 10,030 histories the stores and the checker's own thread spent over a core on the fixed cost of a million pieces a second, so the tick now also doubles with the number of spools.

Other flags gained nothing that showed: the serial collector 3 to 6%, and full profiling or a single shard none.

## What to try next

- A commit that wakes fewer threads, and a store that syncs on its own thread.
- Pages that the shipper lays out by stream position, so that a node does no work for each history at each tick.
- A second racer that only reads and takes snapshots, and matches when the first has failed.
- Dividing the reading among nodes. Six shares spend more on reading the same history than on matching.
- Freeing history in place. A successor that catches up from each base is why a retention costs so much.
- `quorums` spends a fifth of its time writing evicted scratch pages, since each reader of each key has a track.

## The new engine before it was tuned

On a virtual machine of 32 cores unless it says otherwise; "shared" means that it was busy with other work.

600 processes on sockets, three nodes and a shipper on that one machine: `./cutwatch soak --seconds 60 --pairs 1 --seed 31`, three times at `b098668`, in turn with
release 0.2.0 (`7494040`). In the first run of 0.2.0, the host was somewhat short of CPU.

| what | target | measured | | 0.2.0 |
| --- | --- | --- | --- | --- |
| messages a second | 1.5M | 1.5M for a minute | met | the same |
| thousands a second for each core, everything counted | 1,500 | 633; 751; 643 | **missed** | 682; 483; 671 |
| cores of the nodes and the shipper | 0.6 | 1.59; 1.50; 1.46 | **missed** | 1.67; 1.35; 1.26 |
| the application's rise, cores | 0.3 | 0.78; 0.49; 0.88 | **missed** | 0.54; 1.76; 0.98 |
| delay, p50 | 10 ms | 17.3; 17.5; 16.2 | **missed** | 22.4; 19.7; 18.7 |
| delay, p99 | 25 ms | 28; 27; 28 | **missed** | 47; 35; 34 |
| delay, p99.9 | | 50; 57; 61 | | 109; 119; 67 |
| traffic | 0.2 | 0.129 | met | 0.129 |
| a node, resident | 1.5 GiB | 1.23 GiB | met | 1.18 |
| a shipper, resident | 128 MiB | 107 MiB | met | 97 |
| disk, for each copy | 6 bytes a message | 2.9 | met | 2.9 |
| final verdicts | 10 s | 0.10 to 0.11 s | met | 0.14 |

So on this load the delay is lower than in 0.2.0, and the nodes take about a tenth more CPU. Each rise is from one pair with a window of 10 s, and makes most of the
spread in the figure for each core. Checkers' scratch files are not in the disk figure: [Deploying](../docs/deploying.md#sizing) has them. [Scaling](scaling-at-0.4.0.md) has this load on separate machines.

### While nodes fail

`./cutwatch soak --transport memory --seconds 40 --warm-up 20 --pairs 0 --faults nodes --seed 7`, at `b098668`: four runs with six faults each, on machines of 8 cores.
`fault_delay_p99_ms` was 96, 105, 147 and 152, against a target of 150. The longest delay was 348 ms, and the debugger took 3.3 to 3.9 cores.

### Other shapes

`./cutwatch soak --transport memory --shape SHAPE --seconds 40 --warm-up 20 --pairs 0 --seed 7`, at `b098668`, each alone on a machine of 8 cores. The same run differs by
30% between such machines. The targets are 1.5 cores and a p99 of 50 ms, and **every shape misses them**, but for the standard load's p99.

| shape | runs | cores of nodes and shipper | p50, ms | p99, ms |
| --- | --- | --- | --- | --- |
| `standard`, for comparison | 1 | 2.1 | 19 | 41 |
| `queued` | 1 | 3.0 | 26 | 102 |
| `brokered` | 1 | 2.4 | 23 | 54 |
| `quorums` | 4 of 5 | 3.5-3.6 | 19-21 | 105-213 |
| `churning` | 1 | 2.4 | 26 | 58 |
| `buggy` | 1 | 3.7 | 33 | 314 |
| `cells --scale 3`: 1,800 processes, 900,000 messages a second | 1 | 2.7 | 24 | 89 |

In its fifth run, `quorums` fell behind by up to 77 s, and 92 plants came only after the service had stopped.
