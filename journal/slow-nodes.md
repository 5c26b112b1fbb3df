# Slow nodes, and voters by zone

Figures are from four cores of a shared machine.

## Who is slow

**Problem.** With one node of three 80 ms away, the median delay rose from 17 ms to between 74 and 191. With syncs of 40 ms it was 61 to 113. The other two nodes were a healthy majority all along.
The leader handed over only for a disk that was 100 ms behind, and the first racer never did.

| option | outcome |
| --- | --- |
| Lower the leader's threshold | Not built. It cannot see distance: to a far leader, all others are far, as they would be if all were equally far |
| The leader times every node | Not built. It has the same blind spot, and would call a hundred observers |
| Time the real commits and syncs | Not built. Ratis signals no sync, a follower's answer mixes its disk with the network, and an observer has neither |
| **Each node times a sync and a ping of the voters, and compares the sum with theirs** | Chosen. The answer to the ping is the voter's own sum. It costs a node one sync and two to five small calls a second, and nothing while the ledger is idle |

The verdict goes into the ledger, and not into a node's health. Every node then ranks the racers alike, and one rule against flapping serves both the lead and the racers.

The comparison is with the voters' median, not with the best. With two slow disks of three, every commit waits for one of them, whoever leads.

A count of points decides, and not a row of slow samples: one stall of a healthy peer would otherwise restart the count. `SlownessTest` gives a node a day of samples with a median of 7 ms and one in a hundred over 200, like its peers', and it is never marked.

The older rule for a stalled disk stays. A leader whose disk hangs cannot commit its own mark.

With the racers moving too, at a quarter of the standard load and with the data in memory:

| the leader | marked after | delay: p50; p99; longest, ms |
| --- | --- | --- |
| is healthy | | 11; 28; 41 |
| is 80 ms away, for 20 s | about 2.5 s | 10; 34; 133 |
| syncs in 40 ms, for 15 s | about 2.5 s | 10; 155; 207 |

**Moving the lead alone was not enough.** An earlier run, on a busy disk, had medians of 28, 68 and 145 ms. A first racer waits for its own disk before its next commit, and a racer's store is one of the two that get pages at once.

With all nodes 2, 30 or 80 ms apart, or all syncing in 40 ms, none was marked and the lead stayed.
A leader that is suddenly far also looks silent, and an early election follows. In one of two runs that moved the lead at once. In the other the old leader kept it, and the longest delay was 1.1 s.

## Voters by zone

**Problem.** Seats went to whoever asked first, so one third of nine nodes held three of five votes.

- **Five voters are not always better than three.** With three nodes in one zone and one in each of two others, five voters give that zone a majority, and four give it half. So the number of voters follows the zones, and can fall.
  It also falls when a dead voter's only possible successor is in a zone that has two seats.
- **The way from three to five led through four**, with two in one zone. That lasts a second, or half a minute if the fifth node is dead and the leader does not know yet.
  The fourth now waits with its server running, and both are seated in one joint change.
- **A live voter is not displaced while another is silent.** A change counts as soon as it is logged, so it would make the newcomer indispensable.

`SeatingTest` lets nodes join, die and return in 500 random orders. No change turns voters that would outlive any zone into ones that would not.
