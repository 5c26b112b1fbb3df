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
