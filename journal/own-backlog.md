# A checker's own backlog

**Problem.** At 10,030 processes and 9M messages a second, three nodes on 32 idle cores stayed 17 to 20 s behind, on about four cores each. A replay of the same load, even as a backlog, was fast enough.
Every such run starts some seconds behind, since the JVMs are cold. So what counts is a checker that is behind *while history keeps coming*, and no replay had that.

**How it was seen.** The logger `pace` ([deploying](../docs/deploying.md#when-a-run-is-behind)) was built first. It gives counted effort, which a busy machine does not disturb, and each stage's elapsed time, summed tasks and longest task.
"Shared" below is a virtual machine of 32 cores at a load of 30 to 100. "Idle" is another with nothing else on it. Figures are of single runs, and a record is a receive or a change of a flag.

## What held it back

Each cause showed only once the one before it was gone.

| | how it showed | cause | change | after |
| --- | --- | --- | --- | --- |
| 1 | Effort was 27 for each record, against 7 live | A history that was under 4 KiB behind was read to its end. So a quarter of the records were read seconds ahead of their causes. A sender's rows go by its latest hearer, and a landmark by any receive, so both were of little use | A **swamped** checker reads every history in Lamport order | 8.5. One node took 790 ns a message and not 1,257 (shared) |
| 2 | A node took 5.6 GiB, and stood still for the collector for a ninth of the time | The ring grew by a quarter at any one miss, and kept four passes of 5 MB | It grows when over one chunk in 64 is missed. Passes are a quarter as long, and go through flat tables in the order of the timelines | 2.5 GiB; effort 6.9 |
| 3 | One task took 16 ns a record between decoding and matching | The wide watches were woken for each change | Once in a step | 9 to 10 ns, now mostly the landmark's past |
| 4 | On three nodes, decode tasks took 500 to 1,700 ns a record, all equally long | Each read asked the store's bytes in memory first, whose lock was held for a whole transposition. A fifth of the tasks' samples waited there | Filed bytes are read with no such lock, and readers get a turn after each page | 100 to 140 ns far from the end (idle) |
| 5 | The backlog fell to a second, and stayed there. Decoding took 400 to 550 ns | Each page made the backlog longer. Near its end, every pass fetched a few bytes of all 10,030 histories | New pages are set aside, unseen, so the backlog ends. If they overflow, all become backlog at once | Half the reads in `BacklogEffortTest`, where catching up takes 1.15 times the live effort |
| 6 | After all nodes had stood still for 10 s, effort was 30 to 35 for another 10 s | Probably the hosts' first long pages filled the queue, and were read while the other histories waited | When the queue overflows, its long pages become backlog too | In that test, at most 1.25 times the live effort, where it was about 1.6. Not run on nodes |

A checker is swamped when the histories in its backlog have written two thirds of the run's bytes, until that is one third. It used to go by half of the histories, but the busy ones are often fewer.
A host that returns stays below that, so the others' matches are on time. If it alone has over two thirds, they wait until it has caught up.

## What three nodes hold

`soak --transport memory --scale 16.67 --pairs 0`, with the application and the nodes on one idle machine, a warm-up of 22 or 25 s, and 10 or 15 s measured. Every run that was let finish had no miss.

| changes | the host | 6M | 9M | 12M | 15M |
| --- | --- | --- | --- | --- | --- |
| 1 to 4 | had CPU to spare | p50 58 and p99 347 ms, on 7.7 cores | p50 0.7 and 1.7 s, on 16.4 cores | p50 1.9 s | |
| 1 to 5 | kept the cores waiting for 4 to 29% of their time | level, until it was paused | p50 5.8 s; a second run was as far behind | fell behind | fell behind |

Paused for 10 s, the nodes were still 4 s behind some 30 s later, at 9M on the first host and at 6M on the second. At 9M on the second, they fell further behind.
**So 9M is at a node's limit, and change 5 was not seen to end a backlog on nodes.** A node read 11 to 17M records a second on the first host, and 7 to 13M on the second; 9M messages are 10.3M records. It took 2.1 to 5.9 GiB.

| stage, ns a record in a backlog | all tasks | elapsed | longest tasks | roofline for all tasks ([slabs](slabs.md#against-the-roofline)) |
| --- | --- | --- | --- | --- |
| decode, with the store's reads | 105 | 16 | 9 | 4 |
| transpose, landmarks, logs | 42 | 11 | 9 | 2 |
| match | 275 | 44 | 36 | |
| the rest, on one thread | 6 | 6 | 6 | |

The longest shard was the round of the `ALL` over every process. Such rounds have since been cut into several turns, which these runs did not have.
Each node repeats about 150 ns for each record, or 8.6 cores at 50M messages a second. So nodes of 8 cores cannot hold that, however many there are.

## Smaller changes, and what lost

Replays on one thread of the shared machine, side by side. Its speed varied, so searches are given as a multiple of the same run's decoding.

| tried | result | |
| --- | --- | --- |
| Loading the first rows of a batch's searches together | the lock watch: 0.70 against 0.78 live, and 1.39 against 1.75 in a backlog | kept |
| A turn that takes only as many receives as it asked for | 0.70 and 1.45 | no |
| Rows of 16 receives, and not 48 | 0.72 and 1.59 | no |
| Passes of 512, 128 and 64 bytes for each history | effort 9.3, 8.5 and 8.6 | 128 |
| Choosing a watch's histories again only for a flag that it lacks | that was a tenth of the checker's samples in a run's first 52M records | kept |
| Filing blocks and summaries beside the transposition, so that decode tasks take no lock of the scratch | not timed alone. It was taken for cause 4, which stayed | kept |
| At most 12 threads for a node's checkers, and not 32 | with 8, a node reached 16M records a second, and with 32 only 8M. That machine's host was short of CPU | kept |
| The compiler's profiles switched on again | 711 ns a record against 731 and 738. With none of a node's flags, 778 | the flags stay |
| A fixed heap of 1,150 MiB, before changes 4 and 5 | 2M records a second: each history could read only 4 KiB ahead | no |

**Wrong guesses.** The scratch's lock, the compiler's flags, and the lack of a pipeline between decoding and matching were all suspected. The first two were not the cause. The third was not built.
A first answer to cause 5 left the newest quarter of each history unfetched. It was in the runs that stayed a second behind, and went again.
