# Two hours of the fleet

## The question

A replay shows that the checker's state is flat for days, but has no JVM that ages, no ledger under elections, and no disks that are repaired. Are the real fleet's answers right after two hours with faults throughout?
Are its CPU, memory, disk and delay the same in the second hour as in the first?

One machine cannot give six nodes and 300 shippers cores of their own, or lose power. The smallest cluster that answers it has six machines of 4 cores for the nodes, and four of 8 for the service.

## The method

Each run was `soak --shape fleet --retain 60 --warm-up 60 --pairs 0`. `measuring/scaling/faulty-node` killed a node for 15 s, paused one for 20 s, or wiped one for 30 s, every three minutes.
The hosts took 6 to 26% of the nodes' cores. **No run reached two hours, or its verdicts.** The fleet had never been run for over three minutes before, which hid all of this.

| build | disks | stopped after, min | what happened |
| --- | --- | --- | --- |
| `21490f1a` | 8 GiB | 19 | Nothing was trimmed beyond its fourth minute. Two disks were full after 15, and detections stopped |
| the same | 24 GB | 21 | Trimming was 13 minutes late, and waited for evidence. Delays reached 24 s |
| with evidence apart from bases, and a deadline for all but each watch's first detection | 24 GB | 21 | Trimming was as late. Delays reached 118 s, and a racer's files 10 GB |
| `b5cf2576`, where evidence has a fixed time | 24 GB | 49 | Trims came every 3 to 20 minutes. After a fault in its 16th minute the run was split, and later split again. Delays reached 393 s |

A run of `200fd208` with no faults [lasted 24 minutes](../docs/scaling.md#long-runs), with right answers, and its histories stopped growing after 16.

## What stands in the way

1. **Evidence.** About 840 watches detect, so even each one's first detection is hundreds. An explanation searches old blocks on a racer's own thread, and waits there for other nodes. Its fixed time now bounds that, and most of the fleet's detections get no evidence.
2. **Bases.** They took 50 to 620 MB each, and the pieces that were looked at were counts of keys that never repeat. All nodes keep them in the ledger, which reached 2.3 GB. A later base covers more history, and so is larger and later still.
3. **Checkers' files** grow with the history that is kept, to 4 GB after a quarter of an hour. Each keeper, stand-in and new share copies them, so a fault costs more the later trimming is.
4. **No room.** A racer of 4 cores has about twice what the mean load needs. Bases, evidence and catching up share the rest.

The first three feed each other. A replay shows none of it, since it has few keys, no ledger and no faults. The next thing to try is a base that keeps no count of a key that was held once and is free. That changes the format, and the meaning of interval numbers.

**Wrong guesses.** The first run's disks were sized by the standard load. The first fix was made from logs and a fleet a seventh as large, where evidence is quick. Only stack dumps of the real one showed the cause.
