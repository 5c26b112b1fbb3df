# One question for a crowd

**Problem.** Three correct programs of 600 processes put release 0.5.0 far behind, each because a newcomer visited a crowd that had long been ordered before it.

| watch | who was visited |
| --- | --- |
| `writing[$k]@$a AND frozen[$s]@$b` | every process, for its keys, at each rise |
| `version[$t]@$a > version[$t]@$b + 1` | every other server's gauge, with a question each |
| a deadlock of two transactions | all who had ever held the row, whenever a waiter had not heard of its last holder |

**Choice.** Those whom a newcomer follows are set aside behind a *barrier*: a point that follows all their ends, and the latest of their deadlines.
A later newcomer that passes it need not visit them. One that does not visits all, as before.

The newcomer's own start would be a true barrier, but a useless one: the 600 servers that take a version do not hear of each other. `CommonCauses` looks for an earlier one.
It tries the latest end itself, and then goes back up to four hops by each process's last receive, and takes the earliest point from which a chain is found to every end.
That is mostly where the coordinator had its last answer. Every yes still stands on real messages.

- `FlagHolders` keeps a barrier for the processes that have had a flag with any key.
- Where many gauges face many, they share one tree of ranges, which leaves out the values behind the barrier.
- A key's `Succession` had a barrier already, at its last holder. It now lags by twice as many holders after each miss, and by half as many after eight rises for each holder without one.
- A join first looks whether the newcomer's own process has the other key that it will need. That takes no search.

Counted effort for each change, in one process, with the programs of `BarriersEffortTest`:

| program | before: 60 processes | 600 | after: 60 | 600 |
| --- | --- | --- | --- | --- |
| 10,000 writes and two freezes a second | 438 | 3,960 | 54 | 67 |
| versions of 20 tables | 2,605 | 11,889 | 246 | 573 |
| checkpoints that creep up one at a time, against each process's safe point | not run | 22,858 | 261 | 261 |
| transactions on 200 rows: the first 10 s; the last | not run | 619; 925 after a minute | not run | 320; 321 after half a minute |
| transactions on 10 rows, with slow chatter | 1,612 | 9,454 | not run | 1,080 |

On ten rows, the lagging barrier alone gave 2,781, and the look at the newcomer's own keys 900. The rest is for keeping the waiters' own list short, whose length had gone uncounted.

On three nodes with 600 processes, all on eight cores, one run each. Release 0.5.0 fell 28 to 64 s behind in such runs.

| program | messages a second | p99 of the delay | cores of the three nodes |
| --- | --- | --- | --- |
| freezes, for 30 s | 292,000 | 0.04 s | 0.54 |
| versions, for 60 s | 307,000 | 0.10 s | 0.50 |
| transactions, for 100 s | 110,000 | 0.03 s | 0.54 |

Replays of the recordings `std`, `queued` and `brokered` count the same effort as before these changes and those for [lagging hops](lagging-hops.md): 4.5, 4.8 and 6.6 a message.

## What failed

- **Asking about the older of two ends first,** since a search that finds no chain costs most. It changed nothing: the join had not yet chosen the second key.
- **Eight hops back.** An earlier barrier is passed by more, but each question about it is a longer search. With four, a version cost about 500, and with eight about 640.

## Not chosen

- **A list by recency, with a barrier at any depth.** It needs no lag to be tuned, but three more words in every track.
- **A tree for each gauge.** The first 16 have one, which suits a few collectors that never talk. For all, the memory would grow with the square.

## Limits

- A newcomer must still ask about each holder that it has not heard of. Where news spreads only by chatter, that is the holders of the last few hops' time.
- Where no barrier helps, moving it is tried at the first, second, fourth and eighth crowded visit, and so on. The visits then cost what they did.
- A near miss is noted only for those that a newcomer visits, so a crowd's last one may be older than it was.
