# Keys that many hold at once

The filters stand, but the log has [given way to turns](one-row.md).

## The problem

A lock with one holder at a time costs a word and one question for each turn. Anything else went into a track for each process and key. In `quorums`, 96% of a lock's holds are reads,
so nearly every rise made or fetched a track, and every writer ran a join over the readers' tracks. Three quarters of a checker's time went there, and its scratch file grew by 273 MiB in 30 s.

## The choice

Such a key gets a `HoldLog`: two words a hold, in the order of the rises. Two filters read its newest holds, and a rise that passes one touches no track and starts no join.
A rise that fails enters the log in the tracks and goes the old way, so a filter can only cost time.

| the watch wants | filter | cost |
| --- | --- | --- |
| one holder each of two flags | `Readers`: a writer asks about each reader since the last writer. Its start then stands for them all | two questions a read |
| n holders of one flag, by variables or `AT LEAST` | `ChainCover`: holds are linked into chains, and fewer than n chains allow no match | about one question a hold |

Which of two flags is the readers' shows only in the run. A flag gets logs while more than an eighth of its rises overlap another of its own.

## Options

| option | outcome |
| --- | --- |
| a writer's start retires the readers at once | not built: where writers may overlap too, the next one does not follow it, and every rise would fail. The readers retire when a later reader follows that start |
| a buffer for each key, doubled as needed | not built: about 2 KiB for each key and watch in a long run. The listed holds are the end of the log instead |
| for a semaphore, a barrier and a count | not built: n questions a hold, and a late rise overlaps more than n - 1 holds that are in sequence |
| ask about each ended tail, oldest first | 7,846 of effort a hold with 30 permits. In Lamport order a hold ends long before its release arrives, so most answers were a costly no |
| **one short search back finds the tail** | 231 |
| one search back for all of a writer's readers | not built: asking about them one by one was under 8% of the checker's time |

## Measurements

One checker replays a recorded run, with its caches flushed at each tick of 10 ms. Old and new ran side by side on a virtual machine of 8 cores, whose speed changed by half between runs.

| `quorums` | tracks | log |
| --- | --- | --- |
| ms a tick, four pairs | 12.3, 6.3, 5.8, 8.1 | 4.9, 3.4, 3.6, 3.1 |
| counted effort a tick | 243,000 | 125,000 |
| scratch written to disk in 30 s | 273 MiB | none |

Counted effort in `SharedHoldsEffortTest`, with 300 clients of one server:

| | before | after |
| --- | --- | --- |
| a read, with ten readers and one writer by turns | 367 | 224 |
| a hold of 2 permits; of 30 | 802; 23,772 | 307; 231 |
| a rise of an `AT LEAST` instance that is detected or waits | 225,000 | 1,065 |

The last row is another change: the join no longer counts the holders of an instance that is known.

## What is left

- A watch with `WITHIN`, with several key variables, or with terms that share no variable had tracks alone, until [deadlines](deadlines.md).
- An overlap enters up to 8,192 holds of its key in the tracks, though the match needs only a few processes' intervals.
- Each watch has its own log of the same flag.
