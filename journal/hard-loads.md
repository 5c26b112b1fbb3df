# The hard loads at the full rate, and for ten minutes

**Problem.** Eight [loads](../docs/cost-of-watches.md) once put the checker 15 to 60 s behind. After [their kinds were mended](every-form.md), three had not been played at the full rate, and hardly any for ten minutes.
A hung holder at five times its changes was 28 s late, and the recipes for fencing and replicas cost 7 and 11 times the lock's.

## A hung holder

[The bug's page](bugs/flood-slows-once-behind.md) has the three causes. These figures are of one checker on one thread, with 600 processes and 300,000 messages a second, on a machine whose load was 80 to 95.
The builds ran side by side, once unless two figures are given, and reported the same clocks. 4,000 of a detection's effort is a fixed charge.

| change, by itself | load | µs a detection, before | after | effort, before | after |
| --- | --- | --- | --- | --- | --- |
| rows end where all later passes are too late | each match's first holder began 20 ms ago | 139 | 152 | 9,995 | 9,971 |
| | 0.3 s ago | 133 | 102 | 7,042 | 6,606 |
| | 2 s ago | 145 | 100 | 8,591 | 6,576 |
| | a hung holder, in its twelfth second | 113 | 55 | 5,233 | 4,750 |
| known entries | the same | 74 | 55 | 5,050 | 4,750 |
| the last hearer of a silent process | a backlog of 200 processes, with the pages gone | | | 8,380 | 5,029 |
| loops for the hottest streams | a hung holder, mean of its fifth to eighth second | 68; 72 | 53; 57 | the same | |

**The first two changes did nothing for the live load at the full rate.** It was still 43 and 54 s late. We had profiled its first ten seconds, and the lesser rate.
A profile from its 32nd second had 69% of all samples in one cone's scan. With old pages showing that nobody had heard of the holder, three cores found 210,000 matches in 40 s, and not 62,000.

What is left is flat. No method has over 5% of a detection's time, and the ledger, Raft and the stream take a third as much as the checkers. The compilers take 8 to 14% of the nodes' time throughout a play of 30 s.

## Fencing and replicas

`measuring/benchmarks/forms NAME 'processes|hot' 50000 100 3`, once for each build, on that machine. Figures are ns a change, and the lock took 520 to 560, or 740 to 840 on three keys.

| after | `once-fencing` | on three keys | `once-diverged` | on three keys |
| --- | --- | --- | --- | --- |
| nothing | 4,497 | 7,112 | 4,129 | 4,817 |
| each entry has the greatest so far of every ordered part | 2,098 | 6,813 | | |
| a watch with two orders takes changes by the wall clock | 1,905 | 1,662 | | |
| a key whose newest entry has a track seeks no deferred ones | | | 2,770 | 2,562 |

Tokens and versions rise together only in real time, so in that order a search ends at the newest entry. [The tree](two-orders.md) still serves late hosts and clocks that differ, and its tests now set the clocks apart.

The target of 1.5 times the lock's is missed. A lock's change rewrites one row that is in the cache. A fact is new for good, and is written to the table of first rises and to its family; a replica's also goes to a track.
No part has over a quarter of the time, so only one table in place of those would come near.

## A cheap watch beside lagging consumers

It misses its 0.15 s, and was not mended. The other watch does not hold it up: four in nine of its own matches pair a producer with a consumer, and each such proof must show that no message crossed the topic sooner.
That scans all that the consumers received since the last such proof, back to their summaries at most.

We read two proofs in a log of the turns at 1.5M messages a second. They took 1.7 and 3.1 million of effort, in four and nine turns. The longer had 72 ms of turns and took 116 ms in all, on top of the usual delay of 60 to 100.

| idea | why it was not built |
| --- | --- |
| let the proof have all its turns at once | It would save under half of that time, and hold up the shard's other watches for the rest |
| skip a consumer whose peers have nothing new | That is done, but fails for the few lagged messages that came after the proof's point. It would need each peer's last time but one, for every receive |
| more summaries | Every run would pay for them |

## All plays

Three nodes, one shipper and the load share the cores that a row names. A cell has the watch's p99 in seconds, the cheap watch's, and the nodes' cores in the play's second half.
No play had a false alarm, and none that reached its verdicts missed a match. "Full" is 1.5M messages a second with five times the changes.

- **A** is `21490f1a`, before these changes, on a shared machine whose load was 50 to 95.
- **B** has all but the silent holder and the loops. Four plays ran side by side on a machine of 32 cores, eight for each. It was slow: at the full rate the load itself was up to 11 s late.
- **C** is `76e486ad`, with all changes, on another such machine.

| load | A, full | B, as it stands | B, full | C, as it stands, 8 cores | C, full |
| --- | --- | --- | --- | --- | --- |
| locks | | 0.07, 0.07, 0.49 | 0.14, 0.14, 1.48 | 0.05, 0.05, 0.42 | |
| files, 5 s | 4 cores: 0.16, 0.31, 1.79 | 0.15, 0.24, 1.32 | 0.18, 0.24, 1.96 | 0.07, 0.10, 0.64 | |
| files, 30 s | | 0.13, 0.25, 1.06 | 2.36, 7.20, 3.77 | | 16 cores, for 60 s: 0.16, 0.40, 2.22 |
| partitions | | 0.34, 0.10, 0.87 | 0.40, 0.11, 1.25 | 0.22, 0.03, 0.51 | |
| freezes | 8 cores: 0.07, 0.18, 1.07 | 0.08, 0.08, 0.72 | 0.13, 0.17, 1.60 | | |
| schema changes | 4 cores: 0.12, 0.12, 1.00 | 0.12, 0.09, 0.80 | 0.16, 0.16, 1.60 | | |
| fenced writes | 4 cores: 1.89, 0.17, 2.01 | 0.12, 0.13, 0.78 | 0.09, 0.11, 1.37; with 8% of steal, 0.36, 0.29, 2.19 | | |
| transactions | | 0.08, 0.07, 0.76 | 4.04, 0.11, 2.16 | | 16 cores, for 60 s: 0.08, 0.08, 1.33 |
| the pool | | 0.34, 0.10, 0.82 | 0.48, 0.13, 1.62 | 0.28, 0.08, 0.67 | |
| with `HOLDS` | | 0.25, 0.07, 0.75 | 0.31, 0.11, 1.42 | | |
| the hung holder | 8 cores: over 42, 3.70, 6.37 | 5.17, 0.15, 5.59 | over 42, 0.11, 5.70; over 53, 0.75, 5.24 | 0.26, 0.08, 2.43; 0.26, 0.10, 2.57; with 5% of steal, 3.18, 0.15, 4.13 | 24 cores: 8.42, 0.11, 7.26; 7.78, 0.25, 7.44; with 4% of steal, over 39, 0.14, 6.92 |

The plays of A were profiled, but for the freezes. On C's machine, `21490f1a` had the hung holder 24 s late as it stands, and found a fifth of its matches at the full rate. But those two plays had 16 and 11% of steal, so they overstate the gain.
Short plays for profiles, on three or four cores, are left out.

At the full rate, the hung holder's matches come at 39,000 a second at first, while the code for them is cold. The checkers lose 6 to 7 s in the first five seconds, and then hold that.
They use only 3.5 cores each of the 24. We did not find out whether the watch's four shards or its one piece at a time to the ledger is the limit.

### For ten minutes

The driver was changed only to print each minute's figures. The plays had four cores of the shared machine, whose load was 80 to 235; the transactions and `HOLDS` had three.
The pool ran beside the partitions, and the freezes beside the schema changes. The first pair lacked the loops, and the last minute of the partitions has the end of the pool's play, which deleted 2.4 GB.

| load | by the minute | |
| --- | --- | --- |
| files, 300 s later | cores | 0.54 0.40 0.39 0.35 0.35 0.70 0.73 0.71 0.70 0.66 |
| | p99 | 0.05 0.04 0.06 0.05 0.04 0.10 0.20 0.10 0.10 0.13 |
| | the cheap watch's | 0.05 0.04 0.06 0.05 0.08 0.22 0.29 0.13 0.30 0.17 |
| partitions | cores | 0.58 0.43 0.39 0.41 0.41 0.37 0.37 0.37 0.40 0.39 |
| | p99 | 0.23 0.20 0.18 0.40 0.19 0.20 0.17 0.22 0.20 1.10 |
| | the cheap watch's | 0.07 0.06 0.06 0.19 0.06 0.05 0.06 0.07 0.07 0.73 |
| freezes | cores | 0.64 0.50 0.48 0.46 0.49 0.50 0.49 0.57 0.51 0.53 |
| | p99 | 0.21 0.10 0.32 0.10 0.10 0.30 0.11 0.14 0.11 0.09 |
| | the cheap watch's | 0.21 0.09 0.38 0.09 0.09 0.27 0.13 0.15 0.11 0.09 |
| schema changes | cores | 0.72 0.55 0.50 0.49 0.49 0.47 0.48 0.52 0.43 0.46 |
| | p99 | 0.25 0.12 0.45 0.11 0.12 0.28 0.14 0.17 0.13 0.20 |
| | the cheap watch's | 0.10 0.09 0.40 0.08 0.09 0.26 0.10 0.14 0.12 0.25 |
| fenced writes | cores | 0.60 0.44 0.41 0.40 0.42 0.42 0.42 0.46 0.45 0.38 |
| | p99 | 0.08 0.06 0.14 0.08 0.09 0.06 0.19 0.09 0.22 0.29 |
| | the cheap watch's | 0.08 0.07 0.14 0.08 0.09 0.06 0.19 0.09 0.22 0.29 |
| transactions | cores | 0.58 0.53 0.53 0.49 0.53 0.52 0.51 0.50 0.47 0.51 |
| | p99 | 0.06 0.05 0.08 0.04 0.04 0.04 0.04 0.04 0.04 0.05 |
| | the cheap watch's | 0.06 0.04 0.05 0.04 0.04 0.03 0.04 0.04 0.04 0.05 |
| the pool | cores | 0.77 0.60 0.54 0.55 0.56 0.52 0.53 0.53 0.58 0.55 |
| | p99 | 0.31 0.25 0.21 0.34 0.23 0.22 0.25 0.28 0.31 0.29 |
| | the cheap watch's | 0.07 0.05 0.06 0.14 0.05 0.06 0.05 0.06 0.08 0.07 |
| the pool with `HOLDS` | cores | 0.73 0.50 0.46 0.42 0.43 0.44 0.45 0.43 0.48 0.48 |
| | p99 | 0.36 0.26 0.28 0.23 0.51 0.45 0.41 0.21 0.32 0.24 |
| | the cheap watch's | 0.09 0.07 0.08 0.10 0.10 0.15 0.10 0.06 0.10 0.11 |
| the hung holder | cores | 1.95 1.28 0.82 0.71 0.76 0.78 0.66 0.75 0.66 0.71 |
| | p99 | 2.61 0.26 0.24 0.23 0.25 0.24 0.22 0.22 0.21 0.20 |
| | the cheap watch's | 0.19 0.11 0.10 0.08 0.12 0.10 0.10 0.09 0.08 0.08 |

The p99 of the fenced writes rises, though their CPU time does not. The crowded disk may explain that, or the snapshots of a file that grows with every write. We did not tell them apart.
