# A lock in a database passes its stamp through a claim

## The problem

Locks in Redis, PostgreSQL and etcd hand over with no message between the holders. Our recipe for storing the stamp by hand was easy to get wrong:
a stamp in the lock's own transaction gave [231 false alarms](bugs/stamps-in-a-database.md) on a correct service. And by hand, a stamp that is missing is a false alarm, not a doubt.

Kafka and ZooKeeper count their handovers, so [a turn](handover-turns.md) shows whether the stamp is the predecessor's. A wrapper around any acquire has no such count.

## How a successor knows that a stamp is missing

| option | verdict |
| --- | --- |
| One value for each lock, read and then overwritten | A failed write leaves an older stamp that looks sound. A holder whose lease ran out overwrites its successor's |
| The same with compare-and-set | The expelled holder's stamp is dropped, so it is reported with every later holder too |
| A doubt at every acquire | Never a false alarm, but nothing is predicted any more, in any watch |
| A doubt unless the stamp is under half a second old | The same for every lock that is not busy |
| **A set for each lock. The read adds a claim, and the release replaces it** | Chosen. It is still one call at each end, and a write may come late or twice |

## A holder that cannot leave even its claim

Its successor sees a sound store. Three things narrow that, and each has a test in `StampedLocksTest`:

- On its own host it says so on the board, which needs no server.
- It goes on writing its stamp in the background. Without that, an idle lock's next holder would be reported at any later time.
- After an outage for all, the next acquire would beat that write. So a process doubts what it reads for 10 s after a failure of its own.

What is left is a successor on another host that saw no failure. Its records are those of an execution in which the other never had the lock.
The cure is [a doubt at the sender](bugs/signal-that-only-its-sender-knows-of.md): "the end of this interval was signalled with no stamp".
Not raising the flag, and leaving a gap in the history, would also raise no false alarm. But it hides overlaps in real time, and one slow call would cost a run its verdict.

## An empty store

Redis restarts empty, and evicts. So an empty set is a doubt, not a first turn. The price is that every run with the wrapper has doubts: its clocks are upper bounds, and a path
that forgot the lock is only a gap against a key's first turn. We thought of a token that shows the store's continuity. A process that starts after the loss has nothing to compare it with.

The same rule lets the PostgreSQL table be unlogged, and Redis's sets expire.

## Clients

Redis has three common Java clients, so its store takes a function for `EVAL` and depends on none. Keys are digests, since PostgreSQL's text has no NUL and its index no long keys.
