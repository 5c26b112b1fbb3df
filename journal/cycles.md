# Finding rings: `CYCLE`

## The problem

A deadlock of three transactions over two workers was `never-held` under the obvious watch, which names two. A ring has no fixed size, and several of its arcs may be on one
process, so no conjunction finds it. Whether some cut has a ring is NP-complete. `FOR` and `ONCE` each remove the choice of a cut.

## What is reported

"Once for each strongly connected component" has to be decided online, and alike by both racers and by a checker that starts from a base.

| option | why not, or why |
| --- | --- |
| Mark a component as reported | Under `FOR` components split and join, and a base would have to store the marks. |
| Report each arc that joins two components | A deadlock that others join is then reported again for each. |
| **Report an arc if its component has no ring without it** | It depends only on the arcs of that moment. Every ring of the component then passes through that arc, so the shortest through it is the shortest of all. |

Arcs go by their starts on the wall clock, then by Lamport time and name. That needs every process to have been seen, so a late host delays all rings, as it does a count. It needs no causal order, so the matcher takes
changes as they are read, and has no scout. Only the chosen ring goes to the elimination, which already knows doubts, lost history and deaths.

An arc's number counts the flag's rises over all keys. A count for each key would grow with age, and a scan at each detection would make a deadlock late in a long run.

## `FOR`

An arc is a record and one hash entry until it falls. Only one that outlasts the duration enters the graph. Each search has two filters: arcs that may have lasted, and among those the ones that surely did,
for a ring across machines, on one machine, and on one host in turn. A ring that only the first finds is a gap.

In a breach no arc is too short, so an exact answer would keep every arc of the breach. Any breach with arcs on two hosts is a gap instead.

A process that nobody waited for makes the sweep go back, for which ended arcs are kept five seconds. Beyond that the watch starts again. A base keeps the time of the sweep, in the table that other watches use for strangers.

## `ONCE`

Components are merged, and the rest is kept in a topological order, in a list with labels. A new tail goes to the front and a new head to the back, so a program that derives new from old never searches.
Any other arc against the order is searched from both ends by turns, and only the side that runs out is moved. Searching one side alone would visit a document's whole ancestry whenever two arcs were recorded out of order.
That was reasoned, and not built. A base needed nothing new: its table for `TWICE` has each raise.

## Cost

[The manual](../docs/cycles.md#cost) has the times, from `measuring/benchmarks/forms`. The machine was busy, and the lock watch itself took from 340 to 880 ns on different occasions. Counted effort is steadier:

| form | 60 processes | at ten times the age | 600 processes | median time against the lock watch |
| --- | --- | --- | --- | --- |
| `lock` | 37 | 37 | 36 | 1 |
| `ring` | 21 | 21 | 21 | 0.7 |
| `ring-of-long-waits` | 38 | 32 | 33 | **3.5** |
| `ring-once` | 37 | 35 | 37 | **1.6** |
| `ring-once-unordered` | 38 | 37 | 38 | **1.8** |

The aim was 1.5. The profile of `ring-once` is flat: a quarter for the graph, a sixth each for merging the processes and for taking changes, and a tenth each for splitting keys and for fetching vertices.
Its records are written once and read once, far apart, so most steps miss the cache. Counted effort does not see that.

Three changes came together: a heap of words in place of objects, fetching 64 arcs' vertices at once, and taking old arcs out of the graph at once. `ring-once` went from about 900 ns to 700, and long waits from about 1,500 to 1,250.
That is within the noise, and they were not timed one by one. The last is kept since a search no longer passes over five seconds of old arcs.

`cutwatch check` on 600 processes, once each, on three cores, with the start of the JVM:

| trace | `ONCE` | `FOR` |
| --- | --- | --- |
| 500,000 arcs of a random graph with no ring, in random order | 5.4 s | |
| a chain of 300,000 arcs, in random order | 5.5 s | 5.9 s |
| one ring of 5,000 arcs | 1.1 s | 1.2 s |
| 20,000 rings of two | 3.4 s | 4.1 s |

On three nodes with two shippers and a retention, a ring of silent processes was in the report 0.13 and 0.17 s after its `FOR` had passed, in two runs.

## What went wrong

The oracle lists rings by brute force, and `CyclesTest` found the first three of these.

- A base stores no negative number, so "nothing was swept" came back as "all was swept", and a ring was missed.
- Shares divided the rings by their ids. After an unforeseen process, two shares chose different rings of one component, and each left its own to the other. One share now has them all.
- A process that died in a deadlock could be forgotten while a late host held the sweep, and the watch ended `never-held`. A checker that still had a forgotten process gave a needless gap.
- Every explanation failed in a real cluster, because a method `isArc` became a field of the JSON. No property test sends JSON.
