# Which nodes check a run

## The problem

A detection must reach a subscriber within a second while a node is killed, paused or cut off. A
checker's state is large: an index of every history of the run, and each watch's cursors. A successor
would have to notice the failure, load a checkpoint up to 40 s old or have none, and catch up. At the
target of five times the live rate, 40 s of backlog takes 10 s.

## Options

| option | outcome |
| --- | --- |
| One checker, with a lease in the ledger | Rejected by the sum above; not built |
| Every node checks | Rejected: checking would cost more with each node added; not built |
| Watches spread over all nodes, two each | Not built. Each node would index every history, and a run's watches share that index |
| **Two nodes race for a whole run, and a third steps in** | Chosen |

The nodes are ranked for each run by a hash. The first two check it. The third asks the nodes
ahead of it for their health twice a second (the others [less often](#standing-by)), steps in when fewer than two keep up (after 1 s if one is down, else 15 s),
and steps out 15 s after they do again. At most three live nodes check a run, since a run that is too
heavy for all of them would otherwise spread over the whole cluster. None of this is in the ledger: the
earliest match is unique, so a wrong decision costs only time.

The price is checking everything twice. And more nodes add capacity for more runs and more storage, but
not for checking one run, until it is [spread](#spread-runs).

A subscriber gets the same treatment. It reads two nodes' streams at once and drops repeats by sequence
number, so no timeout stands between a failure and the next detection.

## Measured

Three node processes and a shipper on one shared 32-core machine, with a load average between 20 and
480, so the figures show the shape and no more. A small driver, which is not in the repository, planted
50 overlaps a second and broke each node in turn. Delay is from the `set` to the subscriber, in ms, over
the fault and the recovery from it. No run missed, repeated or invented a detection.

| fault | node | p50 | p99 |
| --- | --- | --- | --- |
| none | | 17 | 30 |
| paused for 4 s | follower | 19 | 32 |
| paused for 4 s | ledger's leader and checker (twice) | 34, 15 | 498, 290 |
| killed for 3 s | checker (twice) | 13, 23 | 21, 81 |
| killed for 3 s | leader and checker | 39 | 423 |
| killed and wiped | checker | 33 | 91 |
| killed and wiped | leader and checker (twice) | 18, 19 | 369, 619 |
| incoming packets dropped | checker | 24 | 72 |
| incoming packets dropped | leader (twice) | 22, 15 | 2,415, 266 |

Losing a checker costs little. What is left is the ledger's election. The worst p99 under kill, pause or
wipe was 1,154 ms, for a wiped checker in an earlier run at a load average of over 200.

A million detections on one watch took 105 s and 108 s in two runs, with a peak of 1.35 GiB resident
and about 300 MiB of heap after a full collection. Another watch's delay meanwhile rose from a p50 of 17
and 26 ms to 52 and 71 ms, with a p99 of 340 ms. No thread of a node's own was near a full core: a watch
has one commit on its way at a time, which is what leaves room for the others.
[A million detections](many-detections.md) has what was done about it.

## Wrong guesses

- **Both racers commit at once, and the ledger drops the second.** Correct, but it doubles the commits.
  Now the later racer leaves a detection to the first for 40 ms. At 50 detections a second the Raft and
  gRPC threads of the three nodes took 680 ms of CPU a second before, and 636 and 659 after. That is a
  far smaller gain than expected, within the noise of that machine, and the flood was no faster.
- **A node that has caught up is healthy.** A wiped node copies the ledger before it has its vote back.
  Status showed it as well, a test stopped the next node, and the cluster had no majority. A node now
  says that it is ready only once it votes.
- **A checkpoint that fails to load is damaged.** Loading reads history, and a store that has just
  restarted has yet to learn what is confirmed. Restarts threw good checkpoints away. Unreadable history
  now means waiting, for up to a minute.
- **Raft deals with any leader that is cut off.** With only its incoming packets dropped, a leader kept
  its place through the connections that it had opened, and no other node could commit for as long as
  that lasted. A leader that nobody has greeted for 2.5 s now hands over. That is the 2,415 ms above,
  which missed the target of a second until the leader learned to [collect entries](ledger.md).
- **A standby can catch up by itself.** At full scale a checker catches up at only about twice the live
  rate, so a node that stepped in or came back empty needed as long again as the run so far. With a fault
  every few seconds, no checker was level by the third, and `soak --faults nodes` had a p99 of 10 s. A
  checkpoint is valid on any node, since it is stored only once its findings are committed. So a checker
  now starts from a fresh one that a level peer lends. The same soak then had a p99 during faults of 351,
  469 and 344 ms (seeds 5 to 7, 60 s, a shared machine). Having all three nodes check would have cost half
  a core at all times, and was not tried.

## Spread runs

A [lane](spreading.md) is placed as a whole run is: two nodes race for it, a third steps in, and a newcomer borrows a
checkpoint. The ledger holds only the spread.

### Dealing lanes

A hash alone is too uneven for a few dozen lanes. So a lane's racers are the best-ranked nodes that do
not yet have their even part. The wide lanes are dealt last, as they may have no watches. No lane moves
when a watch is added. The price is that a join moves more lanes than a hash alone would. A racer that is
displaced goes on until both of its successors are level, so a move is meant to cost only CPU.

### Standing by

If every node watched every lane's racers, nearly every node would be asking every other. So the third in line looks twice a second,
and the node *d* places behind it every *d*² seconds. The sum is bounded at any size, and the last
node alive still steps in.

### Carrying letters

This was for the asking lanes, which have since lost. Such a lane often blocks for a round trip, so its cost is what counts.
 Both designs ran Netty and TLS on the
store's port. The figures are for a 200-byte echo over loopback: three alternate runs of a small driver,
which is not in the repository, on a shared machine.

| design | to another node: p50, CPU a trip | to its own node |
| --- | --- | --- |
| One link for each pair of nodes, and one thread a node for all links | 70-295 us, 92-247 us | 6-7 us, 17-28 us |
| **A link for each lane and node, polled by the lane's and the indexer's own threads** | 29-33 us, 35-48 us | 56-67 us, 59-69 us |

The first was built first, for its batching. But a round trip passed between threads four times, and in
a soak at scale 0.2 the links' threads took as much CPU as the lanes. Large clusters have about one
lane a node, so there was little to batch. The second has more links where a node has many lanes, and a letter to
the lane's own node now wakes a selector. The machine was too busy to compare the two by delay in a soak.

On real machines a round trip took 2-3 ms, which dwarfs both. With 2 ms added to each remote letter (3
nodes, scale 0.2, a busy machine, two alternate runs), p50 was 17.8 and 9.8 s when questions went to a
history's first holder, and 128 and 90 ms when they went to the lane's own node. They now go there if
its copy is one of the two prompt ones. The third is up to 50 ms late, and answers from it would send a lane
down its slow path.

### When to spread

A raise cannot be undone, takes several times the CPU, and starts from the first byte. Each rule below
replaced a simpler one.

- **"The lag has risen for 20 s"** is also true after an outage, while shippers hand in their backlog
  faster than it is checked. The backlog now includes the spools, and must rise twice running.
- **"Both racers are behind"** is also true on a machine that is short of CPU, and in a flood of
  detections. Starved soaks were spread and never recovered. Now the checker's thread must be saturated,
  and its findings must not be waiting for the ledger.
- **"Above 1,500 processes one checker cannot keep up."** At every size that was run on separate machines, one
  checker did better than the asking lanes, and it has the lower delay wherever it keeps up. The number of processes now only sizes the spread.
- **"Lanes that fall behind should double."** That only sent a run back to its first byte.
- **"Any cluster can spread."** Three nodes have none to spare, and their lanes would crowd the default heap.
- **"An old split that is behind makes way at once."** On real machines the lanes were at first slower than
  the checker that they replaced. It now stays until they are level.
- **"A third racer helps a lane that is behind."** With asking lanes it added half as much load again on the same indexers. With
  mirrors it borrowed hundreds of megabytes and caught up on a node that had two lanes already, which then fell behind too.
