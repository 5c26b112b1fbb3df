# Spreading a live run

**Problem.** A run's spread was guessed from its roster, at the start. Three nodes that joined an overloaded run stayed idle, a run with no roster was never spread, and a large but quiet one was spread for nothing.
An [earlier way](placement.md#when-to-spread) to raise the spread read the run again from its first byte.

## Options

| option | outcome |
| --- | --- |
| Start the new shares from the first byte, or from a base | Tried before. Its time grows with the run's age |
| Export a bucket's state, and merge it into a running checker | Not built. It alone could go from two equal shares to three, or back. But every matcher would need both, and two checkers are never at the same point of the histories |
| A checker for each bucket | Not built. Each would index the whole run |
| A table that gives any bucket to any share | Not built. With no merging, it can do nothing that remainders cannot |
| **An heir opens the donor's whole snapshot, and both narrow** | Chosen |

Share *i*/*n* splits into *i*/*kn*, (*i*+*n*)/*kn* and so on. Those are ordinary shares, so snapshots and conclusions keep their formats. The donor keeps its job, its files and its warm caches.

Narrowing is only a filter. The tracks of keys that were given up go stale, as their falls no longer come. Without a check of ownership before each retry, `NarrowingTest` got false alarms from instances that were pending at the split.

The move has two entries in the ledger, so that what a job checks is a function of the ledger alone. A finish calls a move off: otherwise a wide conclusion with a late gap could stand beside narrow ones without it.
The ledger also names the racers. By the hash alone, nodes that join mostly take over the donor's job too, while its old nodes get heirs.

A survey for a base now says which share it is of. A node that had not heard of a split would otherwise trim by the needs of half the keys.

## Measured

One run each, on a shared machine at a load average of 90 to 600, so only the shape holds. Three nodes of one core have 2,000 watches, and three more join.

| rate | what happened | median delay before, and in the last 30 s |
| --- | --- | --- |
| 1.1M | Split in three. Three of four transfers broke off | 8.9 and 4.6 s |
| 1.7M | Split 31 s after the first node began to join. The move took 30 s, and then the delay fell from 27 s | 13.1 and 15.6 s |
| 2.2M, with slabs | Split after 23 s, and the move took 12 s. All shares stayed behind on their busy cores, and the run was stopped before its verdicts | |
| 1.1M, with slabs, three runs | Split in three, with moves of 15 and 13 s in the two that were logged. The backlog rose, fell a little, and stood still. Two were stopped before their verdicts | 66 and 130 s in the first |

So with slabs, three shares are not enough for that load. Its backlog before the join was 53 to 67 MB, against 8 and 22 before slabs. Most stack samples were of narrow watches, each scanning its processes' events again.

A move is slow there because an heir's JVM compiles on the one core that it checks on. It now ends when one racer of each heir is as far as the donor, and no longer both.

What six shares can give was measured by replaying 10,030 processes on one thread, both at once. The figures are ns a message.

| | indexing | matching | all |
| --- | --- | --- | --- |
| the whole run | 176 | 283 | 464 |
| one share of six | 163 | 48 | 216 |

Matching divides by 5.9. So twelve nodes can hold at most about 2.15 times what three do, and the aim was 2.5. That needs indexing to be under 28% of a whole checker's work, and it is 38%.

While nothing is behind, the leader asks each share's first racer for its health twice a second, and only if the cluster has two nodes to spare.

## Wrong guesses

- **Any node that does the donor's job can lend.** A third racer, or one that is handing over, ends that job soon after a split, which is the likely cause of the broken transfers. Racers are now asked first, and none broke off in the next run.
- **A node can always step in for another.** In the third run, nodes that were behind stepped in for each other's shares too. Such a node now does so only for a share that no other can go on with.
