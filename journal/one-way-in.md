# One way in

**Problem.** On six nodes of 4 cores, [the fleet](where-the-time-goes.md#after-the-first-steps) ended 48 s behind. Its racers waited for their stores, and their index had become their largest part.
History reached the encoder in five ways: queued pages, pages spilled to a file, short reads, reads ahead, and reads "past due". Three states chose among them. The guess was that a burst pushed a racer from the first way to the others.

## What the logs showed

**The guess was wrong.** In a run of `soak --shape fleet --retain 60 --shippers 30` on eight crowded cores, both racers were up to 165 MB behind, and still read nearly all of that from their pages.
They waited for the store for 33 and 27 s of 128, but for **blocks**: 2 KiB of one history, for a search, a proof or a retention's survey. Once such a block had left the mirror's memory, it took a round trip of 1 to 2 ms.
They came thousands in a row, and a survey's on the checker's own thread, so single steps took up to 5.5 s. A racer that was behind looked further back from the present, and each fetch drove more pages out.

So the cure had to be in the mirror. With all of the run on the local disk, the checker then needs no file of its own, and no second way.

## Options

| option | verdict |
| --- | --- |
| **The mirror writes all that it gets to its cache on disk**, in a segment's blocks, with the directory in memory | Chosen. Each block is then a local read, on the reader's own thread |
| A larger cache in memory | No. A survey goes back a whole retention, and the heap was already too large |
| Stores keep pages in their order, as a new format, and every reader is a cursor over those | Not built. It serves only the reading of a backlog, which was not the cause. Blocks would need a second order, and every store an importer |
| **A cursor for each history, read in step by Lamport time** | Chosen. Pages only fill the cursors' buffers. Each pass is then closed under causes, which pages in the order of their arrival are not |
| Keep the queue of pages, and only drop its file | Not built. It keeps two orders, and the rules that hold them in step |

A read that does need another node now joins the others of its group in one question. A hole in 500 histories of a group took a question for each, and takes one.

## Who may go ahead

Reading in step would let a returning host's old times hold up everyone. But letting the histories with little to read go ahead is a trap: they then stay level for good, and [are read seconds before their causes](own-backlog.md).
Two rules were dropped on paper for the same reason. Both let the later part of the run go on at its own pace, and once it had drawn ahead, nothing brought it back.

So histories go ahead only while all their bytes fit eight passes, and either late histories have over a pass, or a flood has fifteen sixteenths of all that is unread. Each pass decides afresh, so there is no state to get stuck in.

**The price.** The pages that follow a hole are dropped until the hole has been read, so their bytes come from the store too. And groups that never talk have clocks that drift apart. In a backlog, the group with the slowest clock is read first, and the others wait for it.

## Measured

Replays on one thread with a node's flags and memory, side by side on a busy machine, once each. Both builds have the encoder that runs ahead. Every replay gave the recorded detections. The figures are for each message.

| replay | pages in a queue: ns of the thread's CPU; effort | one way |
| --- | --- | --- |
| the fleet, from 300 hosts, a step a tick | 728; 19.0 | 679; 17.4 |
| the fleet, all as a backlog | | 608; 16.1 |
| standard, with a third of its processes late | 385; 5.8 | 352; 5.8 |
| `cells`, from 30 hosts | 246; 3.1 | 230; 3.1 |

The fleet's effort fell because its bursts are now read in step. Copying each piece costs no more than linking it did: decoding took 99 against 100, and 140 against 149 on `cells`.

In the soak above, the racers' time in reads of the store fell from 33 and 27 s to 7.4 s each, which includes waits for a core. Their longest steps fell from 5.5 and 3.9 s to 1.5 and 1.2.
They were still 150 MB behind, since eight cores had to carry the service, 30 shippers and six nodes, and matching took two thirds of their time.

**The cliff of memory** that [pages had only moved](one-log.md#when-memory-is-short) does not show here. With 256 MiB, the whole fleet took 604 ns as a backlog, at an effort of 17.1, and read 74 MB again. Live it took 651, at 18.3.
A pass is never aimed at more than a 256th of the checker's memory, or 128 KiB.

**A span that triples** reaches a full pass in four passes and not eleven. But a restored checker's index then gets further ahead of its watches, and `AfterAnOutageTest` read 5.8 MB again. It still grows by half.

## On nodes of four cores

The whole fleet, with 300 shippers and `--retain 60 --warm-up 30 --seconds 70 --seed 4103`, ran on one machine of 32 cores. Each node was pinned to four, and the service and the shippers to the other eight.
Each row is one run, read from the racers' `pace` logs. **All were stopped after 165 s, before their verdicts.** The later build also has the encoder that runs ahead, and stores that relay pages.

| build | the host | behind | records that a racer read | its reads of the store | its longest step |
| --- | --- | --- | --- | --- | --- |
| `2463798b` | took cores away | 530 MB, and rising | 14M | 13 and 15 s | 27 and 29 s |
| `316e5c33` | took cores away | up to 76 MB at the start; then level between bursts | 170M | 1.4 and 4.1 s | 0.5 and 0.7 s |
| `316e5c33`, with an early `Gathering` switched off | quiet | level within 3 s of each burst | 181M | 0.8 and 1.6 s | 1.3 and 1.9 s |

The second row also had that early `Gathering`, of 6 ms. In the last, 1,446 plants had been found at the end of the measured time, and one not yet. Matching took half of a racer's time, and reading and encoding a twelfth.

`measuring/benchmarks/fault.py` played the standard load on that machine, three plays side by side, once each. The earlier figures are from [another machine](outages-in-step.md#measured), and partly with other options.

| play | level after | earlier | the goal | what takes the time |
| --- | --- | --- | --- | --- |
| `host-late 30` | 6.1 s | 7.6 to 10.3 | 5 | The index has it all after 2 s. The watches then walk through the outage |
| `hosts-late 60` | 8.7 s | 7.6 to 8.9 | | One pass, at 13 to 15M records a second |
| `cluster-late 60`, with a retention | 14.6 s | 12.3 to 15.0 | 10 | About 4 s to start, and then one pass at 13 to 17M, which includes the age of the snapshot |

**So both goals are still missed.** That pass goes at nine times the live rate, and is no slower near its end.
Longer passes gave no clear gain. On eight crowded cores, passes of 512, 1,024 and 1,400 KiB took 131 to 135, 133 to 143 and 115 to 126 ns a message elapsed, in two replays each, and the effort rose from 3.5 to 3.9 and 4.0.

## Under too much load

Three nodes were pinned to one core each, under the standard service in memory, on a busy machine. There was one run of a minute at each rate, stopped before its verdicts. The figures are both racers' records a second, over periods of 5 s, once their code was compiled.

| messages a second | records that came | a racer read | behind |
| --- | --- | --- | --- |
| 3.5M | 3.1M | 3.0 to 4.6M while it caught up from its start | level after 40 s |
| 7M | about twice that | 3.6 to 5.1M | 355 MB, and rising |

So a node with one and a half times what it can hold checks as much as at its best. Twice was not tried.

## Gathering a tick

A step has a cost for each process and watch. A replay of the fleet took 750 ns a message with one step a tick, 930 with four, and 1,640 with a hundred. So the first racer should wait for the rest of a tick.

On the standard load with 60 shippers on one machine, that gained nothing, presumably since their pages come together anyway. Waits of 0, 6 and 12 ms took 1.90 cores each, and the median delay rose from 55 to 59 and 65 ms.
So `Gathering` waits only from about 125 hosts up: until the pages pause for 3 ms, and for 15 ms at most.
**Its gain on real nodes is not measured.** Two tries with 100 shippers ran on cores too crowded to compare.
