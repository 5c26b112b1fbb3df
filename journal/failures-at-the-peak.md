# Failures at the peak

## The questions

Each racer now leads half of the shards, and lets the other half sit out a burst. Does that shorten the fleet's delay on nodes of 4 cores, with TLS and a real round trip?
And what does it cost when a racer fails with that half behind? Are the answers right when nodes are killed, paused and wiped, lose power, lose a zone, or slow down, and when hosts are cut off?

One machine has no power to lose, and cannot give six nodes and 300 shippers cores of their own. The smallest cluster that answers both has six machines of 4 cores for the nodes, and four of 8 for the service.

A run now [forgets ended processes](forgetting-processes.md). Does a live run get past 131,072 of them, with right answers and a flat heap? At 300 new ones a second that takes three nodes of 4 cores and three machines for the service, for ten minutes.

A stall of all nodes for 6 s left the fleet far behind. Is that new, and does it help if reading waits for shards however far behind they are? That takes four such clusters, side by side.

## The method

Each run is `take-part.py --zones 3 --shippers 75` with `--shape fleet --retain 60 --warm-up 40 --pairs 0 --clock-tolerance 500`, on virtual machines with TLS and a round trip of 2 ms. Delays come from periods of 5 s.
The faults were not timed to the bursts. In the first two runs the hosts took up to 60% of two or three machines' cores. [The churn](forgetting-processes.md#figures) fell behind for good within two minutes.

## One fault after another

This is **one run** of `e58526cb`, with seed 5323. Before the first fault, the worst delay of a period was 0.6 to 3.1 s.

| fault | longest delay in the next 20 to 30 s | afterwards |
| --- | --- | --- |
| the first racer is killed, and restarts after 8 s | 5.6 s | still 4 s behind at the next fault |
| the first racer is paused for 5 s | 4.2 s | level |
| the first racer is killed, wiped, and joins again | 2.9 s | level |
| a node that only stores loses power | 2.6 s | level |
| a zone is cut off for 15 s | 1.5 s during it, and 9.6 s after it | level 20 s after its return. The target is no delay over 2 s |
| 75 hosts are cut off from the nodes for 30 s | other matches at most 1.7 s during it | **never level** |
| both racers get half of their cores; a disk is slowed | | they came while it was behind, and say nothing |

It was 150 s behind when it was stopped, so **its answers are unchecked**.

## A stall of all nodes

Starting Flight Recorder on a node throws its compiled code away. Doing that on all six at once put one run 30 s behind, on 33 cores. That is the likely cause of
[the run that was 26 s behind](where-the-time-goes.md#with-one-way-of-reading), which had `--profile`: both spent their time on parsing conditions, as further nodes stepped in. The stall set off a [storm of handshakes](handshake-storms.md).

Later runs stopped all nodes for 6 s, and a minute later cut 75 hosts off for 30 s. Each row is one run, and the last four ran side by side on machines of their own.

| build | level after the stall in | 35 s after the hosts' return | plants that came only after the load | answers |
| --- | --- | --- | --- | --- |
| `1c2fa7ae`, on slow machines | not within 45 s | 47 s behind, and 36 s at the end | none | right |
| `cecf1d87` | 25 s | 62 s behind | 349 of 2,032 | right in the end |
| `6e6a21eb` | 15 s | 50 s | 302 | right in the end |
| that, and [reading waits however far behind a shard is](../measuring/experiments/backlogs/reading-waits.patch) | 30 s | 50 s | 194 | right in the end |
| and for shards that have scouts too | 15 s | 38 to 50 s | 183 | right in the end |

Waiting finished the backlog sooner once the load had ended: in 23 and 37 s, against 72. But it made no run level, and it delays the cheap watches. It was not kept. The patch has both changes, and applies to `6e6a21eb`.

## Late hosts

The target is to be level in 5 s. **No build is level at all**, and loopback had hidden that.

- At `e58526cb`, 33 of 35 samples of one racer's shards were proofs that waited for old blocks, one round trip at a time. Those are now fetched together, and in `1c2fa7ae` such waits were a few of 110 samples.
  That was not timed alone.
- What is left is work. The shards have left the pages, so each scans every history for its changes, and the history is encoded a second time. Scouts match the new history meanwhile.
- Both racers then lead everything, and up to two more nodes step in and do the same work again. None of them divides it.
- A racer's files grew to 3.6 and 5 GiB, where a replay of late hosts has 280 MiB. The cause is not known.

A racer of 4 cores has about twice the room that the mean load needs, and this path costs about that much more. [Following a rereading](following-a-rereading.md) has what was done about it.

## The release

[Following a rereading](following-a-rereading.md) got the fleet level again after late hosts. [The manual](../docs/scaling.md#faults) has the other faults, played again on `200fd208`, this time to their verdicts.
They were not timed to the bursts. The stall of 27 s after a loss of power came 33 s after a racer had been wiped. The logs say nothing of it. It may be that no level checker was left.
