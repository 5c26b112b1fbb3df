# The live fleet: bursts, memory and many runs

## Problem

The live [fleet](fleet.md) gave right answers, but its nodes took 10 to 14 cores and 2.5 GiB, with a p99 of 4.5 to 7.6 s. The targets are 3 cores, 1.5 GiB and 100 ms. **All three are still missed.**

Live figures are of `soak --shape fleet --shippers 30 --seconds 30 --warm-up 20 --pairs 0 --retain 60 --seed 7`, three runs each, on an idle virtual machine of 32 cores.
Such a run is too short to show a node's memory for good, and has twice the detections a second of one of 60 s. Profiles and replays are single runs on a shared machine, where everything took about twice as long.

| build | watches | nodes' cores | p50, ms | p99, ms | a node's peak, GiB |
| --- | --- | --- | --- | --- | --- |
| a checker's own backlog is read in Lamport order; the first two changes below | 20 | 5.0-5.8 | 37-42 | 417-542 | 1.9-2.0 |
| the same | 1,000 | 5.8-6.2 | 42-46 | 761-1,461 | 2.3-2.4 |
| short turns, and hurrying in a burst | 1,000 | 5.8-6.3 | 48-53 | 805-1,600 | 2.2-2.6 |
| caches by rate, and a survey is no backlog | 1,000 | 5.5-6.1 | 51-63 | 940-1,257 | 1.6-1.7 |

Every answer was right. The first two rows alternated, and so did the last two. Other changes lie between those pairs. A thousand watches cost 1.2 times what twenty do.

## Where it goes

| threads of all six nodes | cores |
| --- | --- |
| two racers | 2.5-2.9 |
| stores | 1.0-1.2 |
| the ledger and HTTP, at 48 detections a second with five voters | 0.6-1.0 |
| collectors and the optimising compiler | 0.55-0.65 |

So the cores cannot be met in the checker alone.

**The roofline of a burst.** It brings 8.5M records in a second. A racer took 5 to 6.4M, so the last of them wait over half a second. In such a second, decoding takes 0.13 s, transposing 0.11, and the shards 0.7.
The shards' tasks add up to 2.7 s, which 16 threads could do in 0.17. But a step waits for its longest task, and those add up to 0.6 s.

## What each change gained

| change | alone |
| --- | --- |
| A pending change is sorted once it is ready, and not at every step | Arranging changes fell from 8.8 to 3.9% of the checker, with pages as from 30 hosts |
| [A wide cut's sweep](wide-cuts.md) keeps its state in flat arrays, and queues receives in place of cursors | From 3.4 to 2.5%. A team's match still takes about 20 ms, for 70,000 receives, and three times as many in a burst |
| A keyed `ALL` proves its match over several turns. The sweep and a wide watch's round end their turns sooner | In a replay, the longest tasks of the bursts' steps fell from 484 to 330 ms. **Live, the p99 did not move** |
| The first racer hurries as soon as a step leaves input, and not after 200 ms | Not measured alone |
| Caches go by the run's rate: 640 KiB for each 3,000 records a second | A node took 0.6 GiB less, and no more CPU. The median may have risen. With 140 MiB in place of 512, a replay took 28% longer, so there is little more to take |
| A checker with only a survey or a snapshot left to do counts as level | Not measured alone. A survey of 1,000 watches takes seconds, in which the checker told the other nodes that it was behind |
| A commit wakes only its runs' subscribers; no search for the share at each step, or through all pages for each timing | These were 1.4, 0.7 and 0.8% of a profile of eight runs at once. Not timed afterwards |

## What lost

| try | outcome |
| --- | --- |
| A semaphore's newcomer first asks about the oldest tail, before it looks back | The cover fell from 2.5 to 1.7% on the fleet, but four tests of effort failed. Dropped |
| The sweep queues 24 receives at once, however few starts are under way | Over half as much effort again when the starts are far apart. It now queues five for each start |
| Special cases for cuts of up to 64 processes; branch profiles for the compiler | Within the noise |

**Wrong guesses.** Racers seemed to move because their own load marked them as slow, but no log showed a mark. And the replay named wide proofs as a burst's longest tasks, but its recording has only twenty watches,
and its shards took a third of their live time for each record.

## Four shortcuts that had shown no gain

Each was switched off on an input like the one that it was built for. All four stay.

| shortcut | input | counted effort: with, without |
| --- | --- | --- |
| a cone's witnesses | `churning` at half scale | 5.1, 7.3 a message |
| the cover's augmenting paths | 2, 4 and 10 permits that go from holder to holder | 510-741, 1,073-2,094 a hold |
| the first guess at a clock's entry | `ProofEffortTest`, a consumer behind its queue | under 12,000, and 14,159. The other three were off too |
| the elimination's quick pass | the standard load's narrow watches, while a third of the processes are late | 0.1, 0.2; the shards took 24 and 30 ns. Nothing on backlogs |

## A semaphore that stalled

Ten permits of one key each go from holder to holder by way of a third process, among 600. `AT LEAST 11` did not get through five seconds of that in 35. It is the form `holders` of `measuring/benchmarks/tokens`.

Shortest paths first, 16,384 questions in place of 64, and 256 spare holds in place of 8 did not help. The cover first failed at the 176th rise, with nearly all its questions left.
The guess was that a chain is begun after only two questions while there is room, but with no such limit it failed at the same rise.
It then did not recover: the chains grew to 20 and more, and a fifth of all rises went to the join, at about 500,000 of effort each. The causes were [found later](passed-permits.md).

## What the long steps are

A thread sampled both racers every 4 ms, in the same soak on the idle machine. There was one run each, and sampling slows a node, so these show causes and no gains.

| parts of a divided watch or pool | p50; p99, ms | the first racer's longest step, ms | its shards in a burst's busiest second: elapsed; all threads, ms |
| --- | --- | --- | --- |
| 4 | 124; 3,752 | 1,872 | 451; 2,596, for 6.2M records |
| 16 | 53; 911 | 1,866 | 697; 4,031, for 5.3M records |

**Both guesses were wrong.** Sixteen parts read a burst no faster, and the long steps do not wait for a snapshot or a base. They fetch old history in blocks of 2 KiB, one at a time, and mostly wait for another node.
No effort counts that, so no turn ends.

| who fetches | both racers' seconds, in 32 | why |
| --- | --- | --- |
| a survey, in `CommonPast.lastTooEarly` | 2.7-3.0 | It bisects each history from its middle, though the answer is near its end. `TrimBounds.lastTimeBy` does so too |
| `PrefixCover`, for `AT LEAST` | 2.9-3.1 | It begins at a key's first interval, and pays nothing for fetches |
| `ChainCover.joinTwoChains` | 2.5 in one run | It asks about old heads, and cannot be interrupted |

Writing snapshots took 0.5 to 0.6 s, in short slices. The collector's longest pauses were 41 and 60 ms.

## Left

- The stalls above have not been timed with any fix.
- In a burst, the pool of `dirty-read` has the most work, and then `too-many` and `handled-twice`.
- Sixteen runs at once were not timed on an idle machine. Eight took 3.2 cores on five busy ones, a third of that for the ledger and HTTP: each node paces its own commits, so three nodes make up to 150 a second.
