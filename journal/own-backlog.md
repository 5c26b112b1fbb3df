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

A checker is swamped when the histories in its backlog have written two thirds of the run's bytes, until that is one third. It used to go by half of the histories, but the busy ones are often fewer.
A host that returns stays below that, so the others' matches are on time. If it alone has over two thirds, they wait until it has caught up.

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

**Wrong guesses.** The scratch's lock, the compiler's flags, and the lack of a pipeline between decoding and matching were all suspected. None of them kept the run behind.
A first answer to cause 5 left the newest quarter of each history unfetched. It was in the runs that stayed a second behind, and went again.
