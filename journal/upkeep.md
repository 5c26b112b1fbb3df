# What snapshots, bases and evidence cost

## The problem

On separate machines, [the fleet's](where-the-time-goes.md) snapshots and bases took 700 to 800 ns a message, and HTTP a
third of its traffic. The ledger and HTTP took another 400 ns. The nodes have 2,000 ns for everything.

Live figures are of `soak --shape fleet --shippers 30` on an idle machine of 32 cores, with each JVM told that it has
four, and async-profiler on every node. Replays play a recorded fleet of 102M messages through one checker, with a
node's JVM flags. They are single runs of thread CPU on a crowded machine, and vary by a quarter.

| work | how often | what it took |
| --- | --- | --- |
| a snapshot for the keeper | every 2 s, or as soon as the last had been fetched | 0.3 s of writes in a replay, since new keys change nearly every page of their hash tables |
| a survey | each minute | 2.2 s, on the second racer's thread |
| making a base | each minute | 6 to 8 s, for 49 to 66 MB |
| committing it | each minute | 750 to 1,000 commits, against about 1,200 for that minute's detections |
| verifying a trim's 272 detections | each minute | **27 s**, and 10 GB of garbage |
| explaining them | each minute | 6 s, on the first racer's thread, in slices of up to 54 ms |

A run must be over 95 s old to show the last two, so most short profiles have missed the largest part.

## Snapshots

| option | outcome |
| --- | --- |
| No snapshots in a run that has bases | Not built. A start from a base reads up to two retentions again, which is two hours of history for the usual one |
| Only the usual snapshot, every 30 s | Not built. A light run would lose its quick recovery, which costs it next to nothing |
| Only the second racer takes snapshots | Not built. The first's take 0.01 cores, and a cluster of three would have one copy |
| Pack the pages | Not built. It saves traffic, and spends CPU |
| **Work for 100 ns for each byte that the last snapshot changed** | Chosen. It is counted, so a test can hold it |

The price: when both racers of a heavy run are lost, the keeper has up to 30 s of the run to check again, where it had
about 3. That was not timed. Losing one node or one zone leaves a racer, and never needs the keeper.

This change and [the status's](status-off-the-path.md), which that load hardly asks for, with
`--retain 60 --warm-up 25 --seconds 50`, three runs each in turn. All answers were right.

| | before | after |
| --- | --- | --- |
| the nodes' cores | 5.22, 4.95, 5.03 | 4.42, 4.50, 4.70 |
| HTTP's part of the traffic | 0.128, 0.132, 0.128 | 0.037, 0.025, 0.034 |
| p99, ms | 1,212, 1,414, 1,664 | 806, 1,353, 1,355 |

**One way to travel.** A keeper fetched batches of changed pages, and a node that stepped in fetched aligned chunks. An
offer now lists the chunks that the other node lacks, and one class copies them. Two simpler designs lost on paper:

- Copying everything before the checker opens makes the time to get level grow with the run's age.
- A mask of pages for each aligned chunk takes one request for each page, if the changes are scattered over a large file.

## Bases and evidence

**Wrong guess:** that both racers make bases. One node did, and it was the first racer's, whose cores a burst needs. The
node after the racers now makes them and verifies the evidence, and the second racer answers its questions. While no
checker keeps up, that node gets no survey, and the racers wait for up to a retention before they make a base themselves.

| change | alone |
| --- | --- |
| The verifier passes over what a process heard before the earliest point that its search can reach | 27 to 20 s for the same 272 detections |
| Six pieces of a base to a commit | A sixth of the commits. Its CPU was not timed alone |
| A checker's file asks for free space every 100 ms while 2 GiB are free, and not for each page | That asking took 0.07 cores live |
| A survey takes only the bounds that a watch has lowered, and counts a pool's changes once | Those took 13 of its 42 ns a message in a replay |
| At a trim, a pool is asked once whether it has passed the cut, and not by each member | That was most of a stall of 270 ms in a replay |
| A base gives each history only the conditions that can be about it | Going through them all took 24 of its 128 ns |

All changes on this page but the pool's were then timed together, with `--retain 30 --warm-up 40 --seconds 40`, three
runs each in turn. All answers were right. **That showed no gain in cores.**

| | before | after |
| --- | --- | --- |
| the nodes' cores | 5.62, 5.00, 4.83 | 5.53, 5.14, 4.42 |
| of which making bases | 0, 0.03, 0.06 | 0.26, 0.14, 0.19 |
| HTTP's part of the traffic | 0.082, 0.124, 0.127 | 0.036, 0.052, 0.037 |
| the ledger's part | 0.001, 0.018, 0.023 | 0.047, 0.029, 0.038 |
| p99, ms | 1,883, 1,082, 1,497 | 3,120, 1,264, 1,449 |
| seconds that the machine's cores waited for their host | 171, 104, 47 | 181, 77, 0 |

The machine was disturbed, and the builds did unequal work: the old one made little of a base in the measured time, for
a reason that was not found. Neither verified any evidence in it. A fair comparison needs runs of several retentions.

## The ledger

With five voters and 20 detections a second, the ledger's threads take about 0.4 cores, bases included. Their profile is flat, and nearly
all of it is Ratis and its sockets. The queues before it take about 0.02. So only fewer commits would help.

Holding a tick's detections for one commit would save about a third of them at that rate, and add most of a step to each
delay. A longer tick buys more cores for the same milliseconds, so that was not built.

## A node's failure

One run of the standard load in memory on 60 hosts, with `--faults nodes`, had four restarts and two pauses in 55 s. By
the kernel's counters, the nodes took 2.8 cores: 0.86 to start and compile, and 1.1 to check. In a cluster of three, each
fault has the third node check from cold code for 15 s or more. Calling it in later would leave a racer that has just
returned with no cover, so that stays.

## What is left

- **Evidence** is still the largest part. Each watch gets one detection in each trim, and each of its clocks visits nearly
  every history. A wide cut has nine clocks.
- **A base is a third of its history.** About three quarters of it count the intervals of each key and process, and
  the rest is preludes, which list each history's peers again. Both need a new format.
- **A checker that is behind got dearer,** in the index of 0.5.0. With four shipments to a step and the 384 MiB that a node grants, a replay
  read 1,230 MB again and took 948 ns a message. With 480 MiB it read 62 MB, and took 613.
- **Scratch paging** took 0.34 cores live, on the threads that match.
