# The index: windows of recent history

[Slabs](slabs.md) have since replaced the rings.

**Problem.** The index kept each history as decoded blocks in a shared cache. Each lane built its own, each watch with variables walked every
history's events, and a block could be decoded on any read, so no two threads could share it. This replaces the index of [checker-cost](checker-cost.md).

Figures are from replays of recorded soaks through one checker, on virtual machines of 8 cores. They are single runs, and the same run
varied by 30% between machines. There a cache miss that waits for another cost 180 to 400 ns, and one of many that overlap cost 15 to 20.
That ratio decided nearly everything below.

## Options

| option | result |
| --- | --- |
| Search the stored bytes in place | Not built. Records are deltas, so a search that goes backwards must decode forwards from a mark, and each hop starts on cold bytes |
| Lay each step's records out densely, with a directory for each process | Not built. Writing is sequential, but a search crosses several steps for each process that it visits |
| **A ring of decoded entries for each process** | Chosen. A search finds a time by a guess from the ring's density, mostly in one or two misses |

A budget sizes each ring by its process's rate, so all reach back about equally far. Older history is decoded again from the store, into the same kind of window.
A step first reads and then checks, so watches share the index with no lock on the common path.

A send leaves no record, so the index also notes, for each sender, who heard from it. That costs a second random write for each receive, about 19 ns of
the 60 that reading takes at 600 processes. It is what lets [a search go forwards](searching-from-both-ends.md).

Flag changes go into a log for each flag and each of eight buckets of keys. A share reads only its own logs. One that falls out of them scans the
histories as before, so the history is still the queue.

## What the cache demanded at 10,030 processes

The recording has 294M records, 200 watches and a tick of 10 ms. Nanoseconds of CPU a message:

| part | at first | after | what changed |
| --- | --- | --- | --- |
| decoding into the rings | 111 | 100 | a batch's objects are loaded first, then its rings; a skimmer does not load another's timelines |
| telling the senders | 91 | 29 | a counting sort by groups of 16 senders, where each thread had filtered all receives |
| taking changes | 124 | 80 | feeds are loaded ahead of use |
| searches | 129 | 94 | nothing, so this much may be the machine |
| whole JVM | 744 | 570 | |
| elapsed, on 8 threads | 335 | 164 | also [shorter turns](shards.md) for wide watches |

Loading the senders' rings ahead gained nothing at 600 processes. A list of changes in each feed was the costliest line that was left, since every store of a new
object into an old one marks a card. They are now slots of one array.

## Against the roofline

The study that prompted this skims and checks one watch in about 50 ns a message. This index takes 96 to 165 ns on the standard load in a replay, with 20 watches, and
12 to 14 of them are decoding. **In a live node the same work takes about 300 ns**, with no one function above a tenth. A node sleeps between ticks and starts each
with cold caches; [shapes](shapes.md) has what that means for the whole.
