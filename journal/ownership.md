# Where a handover's stamp is kept

## Problem

A partition or a lock passes from one owner to the next through a server that carries no stamp. Without one, every healthy handover
is a false alarm. The stamp must be stored before the old owner lets go, must survive an expelled owner that wakes late, and must not change the
application's data.

## Kafka

Only the last was built. The others were dropped after reading the 4.4.0 client's source.

| Option | Why not |
| --- | --- |
| The metadata of the group's own offsets, which the manual used to advise | It needs an offset, so where none is committed it changes where the successor starts. It overwrites the application's metadata. A member that closes during a rebalance gets `onPartitionsLost` and cannot commit, though it is healthy |
| The assignor's user data | A member that leaves sends no subscription, and the consumer protocol has no such data |
| A topic of stamps | It must be created, and read from its start |
| **The offsets of a second group, with no members** | Chosen. It is not fenced by the group's generation, and has no compare-and-set |

With one stamp for each partition, an expelled member that wakes would overwrite its successor's. So the value is a list: a writer removes only the stamps that it accepted, which its own covers.
The list is as long as the number of owners that overlapped. A write can still erase another, which [the turns](handover-turns.md) make harmless.

## Curator

| Option | Why not |
| --- | --- |
| The holder's own node | Its deletion is the handover, and the data is the participant's id |
| The recipe's parent, or a child of it | The parent is a container, deleted when empty. Every child is sorted as a contender |
| A node in a tree of its own, with the same list, under compare-and-set | Used until 0.3.0. A write needs a read, so a release [had to wait](bugs/T8-latch-close-waits.md) |
| **The same, with each stamp as the name of a child** | Chosen. A write can be queued ahead of the recipe's delete. The list also lets a writer hear of every reader, and a lease of all that it waited for |

A holder whose session has changed writes nothing. Its successor did not wait for it, so a stamp would hide an overlap that could have happened.

A listener on a plain `LeaderLatch` does not work. Listeners are called in no order, `hasLeadership` turns true before any of them, and `close` deletes
the node before it calls one. So the adapter is a subclass. It hears of its election on ZooKeeper's event thread, which also replaces expired sessions, so a
`RetryForever` there would never end: it reads on another thread, and holds the leadership back until then.

5.4.0 is the oldest version tested. The latch relies on keeping its node across a reconnection, as that version does.
