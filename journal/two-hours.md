# Two hours on small disks

The two-hour soak needs some 45 GB on a checking node, and the machines had 24. Only 8 of those could be made to lose unsynced writes.
So it runs with a retention, and the node whose power is cut is the one that was replaced, after the long pause has been trimmed.
[The manual](two-hours-at-0.4.0.md) has the run that stands, at `82dc4aa`.

## The run at `82dc4aa`

A first start, with the same seed, was given up after three minutes, because one node's machine lost half of its time to other tenants (steal).
Its replacement did the same from minute 2 of the run that stands, and was replaced again in minute 12. That is the seventh fault. The third machine had 0 to 35%.
Nodes were profiled now and then, for 10 to 170 s. The one that never was reached 1,579 MiB, so that does not explain the miss in memory.

### The meter made the second hour slower

Spikes of 200 to 500 ms grew more frequent with age, while the nodes' own stages did not show them. A profile of `soak` did: for each row of the series, the scorecard
looked up every plant so far, under the lock that the subscriber needs. At 38,000 plants that took 0.36 s of every 5.

| plants after minute 82, outside faults | count | p50, ms | p99 |
| --- | --- | --- | --- |
| set in the first half second of a row's 5 s | 1,336 | 67 | 411 |
| set in each of the other nine half seconds | about 1,320 | 38 to 39 | 110 to 152 |

The scorecard now keeps its delays and its unreported plants as they come. The previous engine's runs had the same meter, so part of their rise in p99 was probably this.
The manual's row for "not scoring" takes the plants of seconds 1 to 4.5 in each 5.

Compared over calm stretches, minutes 15 to 52 against 82 to 120, cores were 3.8 and 3.1, p50 46 and 39 ms, and p99 121 and 261, or 111 and 129 when not scoring.
The previous engine's lasting step in CPU after the pause did not come: the cost was back to normal eight minutes after the process resumed.

### The survey stalled the checker

Before each try at a base, a checker is surveyed for the history that it still needs. Profiles gave 1.16 s for one survey, and 1.24 s in the pause, nearly all in the searches of `CommonPast`.
The node that makes the base asks the other racer, so one of the two normally covers. That failed in two ways:

- While the pause held the cut back, both racers tried every 37.5 s, and each surveyed the other at the same moment. Detections stalled for 0.3 to 1.7 s.
- The power cut came when a retry was due. The second racer's thread used 1.1 s more than usual just then, with a third of its machine's time stolen, and detections stalled for 2.08 s.
  This is inferred from the threads' CPU times. No profile was running, and the cut was not repeated.

One guess was that a single search took most of that second, so that slicing between searches would not help. In four synthetic runs with a paused or unheard process,
summaries bounded every search: the costliest survey took 13.9M of effort, in slices of at most 0.23M. `SurveyEffortTest` keeps one such case.
At scale 0.05 the stall showed on neither build. At full scale on one machine, at `1ba5aa6`, `soak --seconds 440 --pause 400 --retain 80` had a longest delay of 410 ms. The old build was not run there.

### Other findings

| seen | cause |
| --- | --- |
| 3.1 cores between bases, and 5 to 7 at each | of every 150 s, 35 went to making the base, 15 to committing it, and 35 to a successor on each racer |
| p50 went from 46 to 90 ms while the first racer was down or catching up | trailing went by rank alone |
| after the outage of 60 s, the first detection took 17 s, and the last of the backlog 65 | cold JVMs read the backlog at under three times the live rate |
| shippers went from about 100 MiB to 133 in that catch-up, and stayed there | a full window of 16 MiB and a pool as large made the heap grow, and it did not shrink |
| nodes went from 1,260 MiB to 1,510 in ten minutes | the heap grew while successors ran, and memory outside it grew with the first bases |

## The previous engine's run

This is `cd26f57`, in release 0.2.0, against the targets of its time.

The standard load on [separate machines](scaling-at-0.4.0.md#the-machines): 600 JVMs on eleven hosts, 1,499,970 messages a second, 20 watches,
and three nodes with a fixed heap of 1 GiB. Each of those machines had 4 cores. It is one run:

```sh
cutwatch soak --cluster ... --agents ... --seconds 7200 --warm-up 20 --pause 900 --retain 300 --pairs 0 --seed 270110
```

**All 50,002 plants were reported once, live and as the earliest cut, and nothing else was.** The last was a split brain two seconds
before the end, which two watches reported within 66 ms. The other 17 ended `never-held`, 0.20 s after the finish.

| stretch | plants | delay p50, ms | p99 | longest | target |
| --- | --- | --- | --- | --- | --- |
| no fault | 40,019 | 40 | 192 | 641 | 25 and 100: **missed** |
| all nodes down for 60 s; live again within 35 s of their start | 891 | 22,755 | 70,096 | 70,784 | |
| the first checker's node cut off for 30 s, and its return | 456 | 69 | 158 | 259 | p99 1,000: met |
| the same node killed for 15 s, and its return | 350 | 73 | 160 | 308 | met |
| a watched process paused for 15 minutes | 6,578 | 38 | 116 | 325 | |
| that node destroyed, and replaced 75 s later | 1,348 | 78 | 264 | 469 | met |
| its replacement without power for 15 s, and its return | 360 | 73 | 286 | 378 | met |

| what | at 20 minutes | at two hours | target |
| --- | --- | --- | --- |
| the largest node, resident | 1,324 MiB | 1,354 MiB | within 10%, and 1,536: met |
| the largest shipper, resident | 106 MiB | 108 MiB | within 10%, and 128: met |
| most live heap of the other checker's node, which ran from the seventh minute on | 456 MiB | 478 MiB | |

A node took its whole heap at its start, so its resident size cannot show a leak there. The last row can. It is the most that a full collection left
in minutes 10 to 30, and in the last twenty. Single collections left 224 to 539 MiB over the run, and the medians of those two spans were 341 and 438.

| over the whole run | measured | target |
| --- | --- | --- |
| cores of nodes and shippers | 3.2 | 2, with the application's rise: **missed** |
| traffic | 0.15, and 0.25 to 0.4 for some seconds at most bases | 0.25: met on average |
| history, for each copy | 2.9 bytes a message | 6: met |
| the application's least throughput in any 5 s | 1,493,645 a second | |

**The second hour is slower than the first.** In minutes 12 to 32, p50 and p99 were 36 and 117 ms, on 2.5 cores. In minutes 95 to 114 they were 48 and 280, on 3.7.
The step comes as the paused process resumes, and its cause is [not known](#the-second-hour).

### Disk, and what the retention costs

Without a [retention](../docs/retention.md), a checking node would have needed some 45 GB for this run, and these had 24. With `--retain 300`
a node's histories came to 2.5 GB at most, and to 5.8 GB after the pause. Its checker's files took up to 0.8 GB, or 1.4 in the pause, and its ledger 0.9.

### The retention

| commit | seconds | retention | no fault: p50, p99, ms | cores | power cuts, and the longest delay |
| --- | --- | --- | --- | --- | --- |
| `d7f0422` | 7,200 | 120 s | 54, 269 | 4.1 | one: 4,379 ms |
| not noted | 190 | none | 49, 156, faults included | | four: 463 ms |
| `1f33586` | 600 | 120 s | 46, 128 | | one: 4.4 s |
| `cd26f57` | 240 | 120 s | 28, 93, faults included | 1.7 | four, on all three nodes: 327 ms |
| `cd26f57` | 210 | 120 s | 29, 84, faults included | 1.7 | two, of a node that had just been replaced: 148 ms |
| `cd26f57` | 7,200 | 300 s | 40, 192 | 3.2 | one: 378 ms |

Both runs of two hours had all 50,002 plants right. The last three rows ran on another day, on faster machines, so the table does not show
that the code got faster, nor how much the longer retention gave.

Both stalls came when the replaced node lost power, so one guess was a fault in how a replacement takes its seat. The fifth row tried just that, and had no stall.
Another was that the subscriber waited on the dead node, but it follows two. What is left is that the other checker was starting again at a base, which takes longer on
slower machines. That was never caught in the act. A longer retention makes it rarer, and 300 s is about the longest that fits the 8 GB.

The cure would be to start the new checker beside the old one, and to stop the old only once the new is level. That needs a second cache in the same heap, and is not built.

### The second hour

Delay rose in both long runs: from 52 and 209 ms to 70 and 360 in the first, and from 36 and 117 to 48 and 280 in the second.

| seen in the second | which suggests |
| --- | --- |
| the debugger's CPU steps from 2.7 to over 4 cores as the paused process resumes, and settles at 3.7 | something that the pause leaves behind, or a feedback that it sets off |
| late in the run, the third node stepped in at each of the bases that were watched, and the maker of bases took a third of a core | a slow base leaves more to read again, so a checker is behind for over 15 s, and a third one joins |
| the application's own CPU rose by 11%, and a node's full collections went from 155 to 268 ms | the machines slowed as well |
| full collections of 200 to 370 ms, and frequent changes of the ledger's leader | such a pause outlasts the election timeout, which would account for much of the p99 |

None of these was tested by itself. A run with the pause in its first minutes would tell the pause from age.

## In memory, with 427 faults

One run of `3cb2d4ae`, with everything on five cores of a machine whose other cores were overloaded, and whose disk was shared:

```sh
cutwatch soak --transport memory --seconds 7200 --warm-up 20 --retain 300 --faults nodes --pairs 0 --seed 270107
```

Through 427 kills, pauses and wipes of nodes, all 50,002 plants were reported once and as the earliest cut, nothing else was, and every verdict was right. It had no partition and no paused process.
The delay was 28 ms at p50, 697 ms at p99 and 19 s at most. All delays over 3 s fell in one stretch of 15 s, whose cause is not known. The largest node reached 1,917 MiB, and the shipper 123.

## Three tries for 0.4.0

None is a finished run of two hours.

| build | run | what happened |
| --- | --- | --- |
| `f606456a` | `measuring/benchmarks/two-hours`, seed 270108 | The machine restarted at about minute 101, before the answers were scored. |
| `2641f980` | the same, seed 270109 | The service filled its 12 cores and sent about 1.35M messages a second. One of its processes ran out of heap at 390 s. |
| `234cbfe8` | in memory for 3,360 s, with no paused process and the faults closer together, seed 270110 | After all nodes had been killed for 60 s, detections stayed 110 to 146 s late through three more faults. They were on time about 11 minutes after the restart. All 33,602 plants were right, and nothing else was reported. The p50 was 101 ms, and the longest delay 149 s. |

The second was late from its start, by up to 142 s and before any fault. Both racers took about 2.5 cores, and went on for three minutes after the service had died.
So the checkers were behind, and not only the service. A guess is that messages queued for long in the service make the search costly. It was not profiled, and a regression since `f606456a` is not ruled out:
that build had been level about 47 s after all its nodes were killed. `2049710d` changed how a checker that is behind reads, so try that first.

## The finished runs for 0.4.0

[The manual](two-hours-at-0.4.0.md) has the two runs that ended, both of `0896c6ff`. The service had 16 cores this time, and used 12.5.

Four changes to the product came while they ran, and have had no long run: [a leave's wait for a spare](bugs/leave-ends-before-the-spare-votes.md), [evidence in batches](evidence-in-batches.md),
[pages kept for a stalled mirror](thousand-machines.md), and [catching up in step](outages-in-step.md).

One node was profiled for 45 s during the first catch-up of all nodes. Making a base had 39% of its samples, and matching 30%. Letting a base wait until the checker is level has not been tried.
The 11 minutes of the third try did not recur, nor did the stall of 19 s. The cause of that stall is still not known.

The checker's files were 1.4 GiB just after the stopped process came back, and 2.4 at the end. Why they did not shrink was not sought.
The small fleet's files were not measured by part. Its ledger keeps every detection and its evidence, which may be the rise.
