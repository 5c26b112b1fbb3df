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

[Performance](../docs/performance.md#other-shapes) has the same for the new engine. It wins where the old one had guessed or grown old.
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
