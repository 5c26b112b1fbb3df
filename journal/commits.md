# From a finding to a subscriber

`DeliveryMeasurement` hands made-up detections to a follower and times them to a `ClusterClient`, with three nodes in one JVM.
Its cores are the CPU time of all Java threads but the finder, idle ones included. Unless a figure says otherwise, it is from an idle
32-core machine, with old and new in turn, three times each.

## Problem

| load | before | after |
| --- | --- | --- |
| 1,000 a second over 20 watches, warm: cores | 1.29 to 1.36 | 0.34 to 0.37 |
| the same: p50; p99 | 4; 8 to 9 ms | 13 to 17; 18 to 26 ms |
| 12 a second: p50; cores | 2.5 to 2.6 ms; 0.125 | 2.9 to 3.0 ms; 0.11 to 0.12 |
| over 600 processes: p50; worst of ten | 193 to 228; 348 to 411 ms | 59 to 65; 84 to 94 ms |
| idle: cores | 0.065 to 0.082 | 0.048 to 0.056 |

The changes below were measured together, and are told apart only by the threads that they relieve. The idle checker's thread got 0.01 cheaper
meanwhile for another reason.

## Small commits

A commit wakes about twenty threads on three nodes and syncs three files: 6 ms of CPU when they are cold, however small it is. So only fewer commits help.

| option | outcome |
| --- | --- |
| one batch in flight, and no pacing | not built: a commit takes 3 ms, so it would still allow 300 a second |
| a fixed tick | not built: it would add half a tick to every detection of a quiet run |
| delay the sending after a burst | argued: a checker keeps what it finds until its last piece is answered, so a single busy watch would wait two intervals |
| **that, and delay the answer until just before the next batch** | chosen. `DetectionBatchesTest` bounds commits and delay on a simulated clock |

Each node paces itself, so a flood whose shares are on three nodes makes three times the commits.
The parts of a batch share one look-up and one write. Applying them still takes 0.075 cores, and the two streams 0.035.

## What a commit runs

On the standard load a commit took about 10 ms of CPU over three nodes, and its profile was flat. **Wrong guess:** that the hand-offs were the cost. Waking a
thread takes about 0.06 ms. The rest is code that runs 20 times a second, from cold caches: a Smile document of 200 bytes took 0.15 ms to parse, and each call of RocksDB 0.1 ms.
So only running less code helps. The roofline is three syncs, about 0.6 ms of CPU.

Cores of the ledger's and Ratis's threads on all three nodes, from `soak --transport memory --scale 0.05`, with the builds side by side on one machine. One run each.

| build | at 30 a second | at 20 a second | from the proof to the subscriber, p50 |
| --- | --- | --- | --- |
| before | 0.336 | 0.248 | 5.0 ms |
| with the small changes below. Its first racer led, which spares about 0.03 | 0.264 | | 3.5 ms |
| and the commit sent with the entry | 0.227 | 0.187 | 3.6 ms |

At full scale, alternately on 8 cores, it was 0.159 and 0.201 before, and 0.133 and 0.164 after. That **misses** the aim of 0.04 a node: a follower takes 0.04 and the leader 0.06 to 0.07, with
0.005 to 0.01 more for HTTP. What is left is Ratis's own, spread over six threads. An idle node takes 0.02, of which heartbeats are the largest part.

| small change | what it took before, in a profile at 40 a second |
| --- | --- |
| detections are packed in the log, and forwarded without Smile | 0.03 cores |
| a filter for absent keys, and small writes gather in the heap, where streams read them | 0.04 |
| no metrics in Ratis, and no hand-off to its pool for clients | not told apart |
| a commit wakes neither the checker nor an appender that has nothing to send | 30 steps and 50 wake-ups a second |

**The commit sent with the entry.** With three voters, the leader and any one follower are a majority. If the leader has synced an entry of its term, the follower may commit it at its own sync.
That halves the calls, but puts the two syncs in a row. The delay came out the same, since the second call took as long as a sync. The wait is bounded at about 2 ms, and a disk that
missed it is not waited for during the next eight entries. Ratis refuses entries that a follower has committed, so a lost answer would have left the leader without its acknowledgement: the appender now takes that refusal for one.

Reading Ratis for this showed that it accepts a batch under its lock and appends it afterwards. A vote in between could elect a candidate that lacks an entry which is then acknowledged. It was never seen
to happen. Votes now wait for the batch. So does an election that a member is asked to start:
had it won first, the late batch would have replaced the entries of its own term.

| not built | why |
| --- | --- |
| feeding the second follower only with heartbeats | a quarter less, but a subscriber or a racer is on nearly every node |
| the leader as first racer | it spares forwarding, 0.01 cores, but every failure of the leader would then add the trailing round to the election |
| a notice of commits beside Ratis | the copy would always be ahead of Ratis's state machine, which then never takes a snapshot |
| fewer heartbeats | the second try after a split vote would come near a second |

## A thousand a second

In `--shape buggy` the second racer trailed by less than the first's pacing, so it proposed too: about 85 commits a second by the count of wake-ups, against 57 now that it waits a round while the first is at work.
The ledger's threads went from 0.38 to 0.35 cores. The median delay rose from 24 to 29 ms, probably since two paced proposers had halved the wait. An interval of 12 ms would cost about 0.2 cores, so it stays at 20.

## A flood

`measuring/benchmarks/flood 1000000`, on a shared machine at a load average of 3 to 60. Each row adds to the one before. Other parts of the checker changed meanwhile.

| change | took, s | the neighbour's p99, ms |
| --- | --- | --- |
| before | 43, 47 | 1,851, 1,163 |
| the outbox sends each piece when the last is committed, not between steps; look-ups take no lock, and a filter answers most | 21, 16 | 901, 557 |
| a detection counts as 4,000 units of effort, not 500, so a turn takes milliseconds | 18; later 16 to 25 | 179; later 626 to 2,686 |
| reading does not wait for a share that is in a flood | 28, 35, at a high load | 831, 1,212 |
| **a page that is one history's burst is read from the store, behind the short histories** | 13 | 114 |

**Wrong guess.** The look-ups under one lock were taken for the cause, and were a tenth of the CPU. The flood was slow because checking and committing took turns. The neighbour was late because
its few bytes lay behind 30 MB of pages, of which a step read 128 KiB. Reading more in a step made that worse: 1,204 and 1,466 ms.

Alternately on a virtual machine of 8 cores, `82dc4aa` took 34 to 39 s with a p99 of 485 to 753 ms, in four runs. `a52bdb3` took 15, 26 and 26 s, with 72, 164 and 103 ms.
A build just after the last row still had 659 to 1,056 ms there, all in the first three seconds; which later change cured that is not known.
The audit's `flood` had a p99 of 118 ms with `direct`, and 134 with `vector`. One play with `vector` had 19 s, when the recorder had 3 GiB of touched heap in place of its 8:
its streams fell to 9,000 events a second, as [they had before](audit.md). A faster flood leaves a slow subscriber further behind.

Both racers still prove most of a flood, since the second stays ahead of the commits.

## Wide cuts

The clocks of 600 processes are 360,000 entries: 2 MB as stored, and 8 MB of JSON. Two nodes decoded them into maps and wrote JSON, and the client
parsed it twice. That was 280 of the 360 ms of CPU that passed for each detection.

The client now asks for the stored bytes, skips those that it has, and decodes into arrays (`ArrayClock`). Its threads went from 0.26 cores to 0.016,
and the HTTP server's from 0.15 to 0.014. Most of what is left is Raft carrying 2 MB. A dense format would be under half of that, but it needs a second
format to read for ever, so it was not built. The measurement's clocks are hash maps, which a checker can avoid with `ArrayClock.of`.

## A silent leader

| option | outcome |
| --- | --- |
| election timeouts of 40 to 80 ms | not built: four times the heartbeats, which were the largest idle cost, and an election at any long collection |
| a follower with a late entry stands at once | not built: one that is cut off would raise its term, and depose a good leader on its return |
| **it first has a quorum ping the leader** | chosen. It then uses Ratis's message for handing over, so no rule of voting changes |

Since the timeouts then matter only when nothing waits, they were doubled, which took the heartbeats' threads from 0.014 cores to 0.008.
The price is a slower second try after a split vote.

`LedgerMeasurement failover`, old and new side by side on a busy machine, with 15 trials a cell. It is the first commit after the fault, as p50 and worst.

| load average | version | paused | killed |
| --- | --- | --- | --- |
| about 50 | timeouts | 372, 609 ms | 381, 909 ms |
| about 50 | early election | 169, 267 ms | 209, 391 ms |
| about 150 | timeouts | 396, 493 ms | 484, 642 ms |
| about 150 | early election, rehearsed | 147, 334 ms | 163, 341 ms |

On the idle machine, `soak --transport memory --scale 0.2 --faults nodes --seconds 40 --pairs 0` has seven faults a run. Their p99 went from 434, 422 and 304 ms
to 77, 79 and 103 ms, and the worst from 650 to 175 ms. The checker changed between those commits too, and the whole soak took 9% more CPU.
Before the rehearsal, at a load average of 60 to 90, that p99 was 215 ms. A minute of that soak with no faults had no early election, at a load average of 155.

**Wrong guess.** A killed leader should be replaced sooner than a paused one, since its port refuses at once. On a busy machine it took 209 ms against 169.
Those trials had just restarted their nodes, which loaded the classes of the new messages during the election. A node now sends each once as it starts.
Most of the rest is syncs in a row: two votes, closing a segment, and opening one, which wrote a megabyte of zeros and now writes 64 KiB.

An observer whose voter is paused still waits 450 ms for it.

**Under overload** a live leader often took longer than those waits. A follower now waits twice as long as the slowest recent answer, which halves every 5 s. An answer after over 300 ms is taken for a pause, and
teaches nothing. In the audit's `spread-node-paused`, which pauses four nodes in turn, on three cores shared with nine busy loops and another scenario, there were 8 early elections before and 4 after.

The stalls of 3 to 4 s that the audit twice saw with a paused node did not come back: not on a calm machine (at most 0.5 s), nor in those starved runs, before or after (1.1 to 1.6 s). Their cause is unknown.

## Readers

An answer was decoded whole, then written into one array, and a report did that for every watch. Now a page stays as it is stored until each detection is
written, and a report reads one watch at a time. A request's grant must come before its first byte, while it can still be refused, so the ledger
keeps the size of each run's largest detection. The grant shrinks once the page is read, or a few stalled readers would hold it all.

With three nodes in one heap of 1 GiB, on a busy machine, 64 readers of 30 detections over 600 processes all got their 15 GB of JSON in 18 s, after 173 refusals.

## Watches that expand

The limit is checked by the node that takes the request, not by the state machine. There it would refuse, on replay, what an earlier release had accepted,
and it could not follow the heap. Two requests at once can therefore each pass it.
In a heap of 1 GiB, `check` took 5 s over 420 watches like `ALL f@* AND g@p7` on 600 processes, just within the limit, and refused 10,000 in 2 s.

## A deleted run's space

A deleted range stayed until RocksDB happened to compact it, and its files stayed linked from two snapshots. It is now compacted on a thread of its own, a snapshot
follows, and the one before goes after a minute. Dropping that one at once could break a transfer that is under way.
