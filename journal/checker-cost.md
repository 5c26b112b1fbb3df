# The checker's cost, and its pauses

**Problem.** On the standard load each of the two checkers took 0.53 cores, of 2 for everything. Beside
a flood, another watch's p99 was 450 to 770 ms.

**Method.** One checker's input in a 60 s soak at scale 1 was recorded, growth by growth (73 s with the
warm-up), and replayed with chosen watches by a driver that is not in the repository. Figures are the
thread's CPU on a machine with a load average of 30 to 230, so only runs side by side compare. A replay
costs half to two thirds of the real thing, whose caches 600 processes empty between ticks.

At first the replay took 7 s with no watch, 7 more for the two `ALL` watches, 8 for the locks and 2 for the rest.

| the whole replay, with a node's JVM flags; three runs each | before | after |
| --- | --- | --- |
| tick by tick | 26.9-29.3 s | 17.4-20.3 s |
| from a backlog | 23.7-26.1 s | 16.9-18.8 s |
| tick by tick, with 202 watches (one run) | 32.7 s | 25.9 s |

## Watches over many processes

The plan was one complete advancing cut, which had won [the race](completing-clocks.md) by two or three
times. But it reads every record, and so did the elimination, by asking about every head. Neither is
needed: one part that does not hold rules out a cut. `SkipAhead` looks back a little from the latest start
until it meets a process whose next interval starts later still, and jumps there.

What remained was mostly keeping the other heads from falling behind, which must reach every process.

| the two `ALL` watches, beyond a replay with none | CPU |
| --- | --- |
| asking about every head | 7 to 9 s |
| the chase, keeping up every 400 ms | 1.7 s |
| **chosen**: about every second | 0.9 s |

It gains nothing where groups never talk, since a jump stays in its group.

## Keys

A decimal key stays a number. Changes are drawn 128 at a time, and their table slots, records and notes
are loaded in short loops first, so that the misses overlap. A key's record has 7 words, down from 27, a
past turn takes one word, and a hash table's old pages are given back. Summaries are half as frequent.

| one run each, with no checkpoint | scratch before | after | CPU before | after |
| --- | --- | --- | --- | --- |
| `groups` for 400 s | 818 MiB | 462 MiB | 108 s | 86 s |
| `hoard`: 20M new keys | 5,358 MiB | 1,585 MiB | 69 s | 63 s |
| `pile`: 20M intervals on one flag | 141 MiB | 141 MiB | 13.6 s | **15.1 s** |

Once the table of keys outgrows memory, each new key still costs a page read and a write, about 3 µs.

A rise of a flag that shares no variable with the locks used to go through all their recent keys. `Gate`
now lists the overlaps, and each process remembers how far down that list it is done.

## The second checker

It commits nothing while the first is well, so it now takes rounds of 100 ms: 0.27 to 0.29 cores against
the first's 0.38 to 0.42. It hurries for 10 s after any finding that it had to commit itself. The first version took 0.60 and 0.64 (one run, against two). The price is up to
100 ms more for the first detection after a failure. [Earlier](tuning.md), long rounds were refused because
the second checker had to cover the first one's checkpoints.

## Pauses

Both suspects of [the flood](many-detections.md) were removed together, so their shares are unknown.

- A checkpoint wrote every changed page, for 200 to 300 ms, and then synced. Now it marks them, and they
  are written between steps, or just before they change again. Another thread syncs, every 8 MiB.
- Any backlog held back all events for up to 500 ms. Now it holds back only those that refer to it.

With `measuring/benchmarks/flood 1000000` the other watch's p99 was then 64, 114 and 234 ms, against 150 and 286 ms
before. The load average was 45 to 160 and the runs did not alternate cleanly, so that is a weak comparison.

A match of `ALL` over 600 processes takes about 0.4 s, to work out 600 clocks. Other watches now get a turn
after every 32.

## What did not help

| tried | result |
| --- | --- |
| letting the JVM's first compiler profile, which nodes turn off | replays 13.2-13.4 s against 16.5-18.2; but in soaks both checkers took 0.69 and 0.70 cores against 0.65 and 0.71, and the other threads more |
| the same, with the JVM's usual inlining | 0.64 cores, and 0.11 for the compilers against 0.03 |
| decoding runs of receives with no branches | kept for 5.8 s against 6.3 tick by tick, but 3.5 s either way from a backlog |
| keeping the chase going when its search is cleared | 7.4 s against 8.0 from a backlog, 9.1 against 9.0 tick by tick |

Catching up is still short of five times the live rate. The profile is flat: a third is reading, and most
of the rest is one cache miss after another in showing that a lock's holder follows the last.

## The previous engine on awkward shapes

On a virtual machine of 32 cores unless it says otherwise; "shared" means that it was busy with other work.

`measuring/benchmarks/run checker SHAPE 30` replays a simulated run through one checker with 256 MiB, and checks every answer. Each process sends
2,500 messages a second, under a lock watch and an `ALL` watch. Speeds are times the live rate, for a second of the whole JVM's CPU.
The six shapes ran at once, at `00a534b`.

| shape | live | from a backlog (target 5) | 0.1.0, from a backlog | heap, MiB |
| --- | --- | --- | --- | --- |
| `mesh`: 600 processes, all pairs | 3.3-3.6 | 3.4-4.0 | 3.1-3.2 | 188 |
| `groups` that never talk | 3.4-3.6 | 3.2-3.8 | 3.0-3.5 | 177 |
| `late`: 1% of messages arrive as the run ends | 3.2-3.5 | 3.5-4.0 | 3.0-3.3 | 187 |
| `silent`: keys whose last holder went silent at the start | 3.4-3.7 | 3.8-4.1 | 3.5-3.8 | 178 |
| `keys`: every lock on a new key, 1.5M in all | 2.7-3.0 | 2.8-3.2 | 2.3-2.4 | 298 |
| `wide`: 10,000 processes, 25M messages/s, for 2 s | 0.09-0.11 | 0.07-0.14 | 0.06-0.07 | 479 |

So catching up **misses** its target. One checker holds 4 to 6 million messages a second at 600 processes, and cannot keep up with
`wide`.

On real nodes, with a process silent until the end (shared, one run each):

| command | earliest match found | verdict after the end | peak resident (limit 1.5 GiB) | disk, all nodes |
| --- | --- | --- | --- | --- |
| `measuring/benchmarks/pile 100000000 1`: 100M intervals, three nodes | yes | 2 s | 1.18 GiB | 8 GB |
| `measuring/benchmarks/pile 50000000 50000000 1`: 50M keys at a million a second, one node | yes | 225 s | 1.17 GiB | 5.6 GB |
