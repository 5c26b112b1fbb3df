# Keeping every clause on the path of turns

The machine was shared, at a load of 30 to 250 on 32 cores, and one build's times differed twofold. So most figures here are counted effort. Times compare only where two builds ran side by side.

## The problem

A key whose holders take turns costs a word and one question for each turn. Many ordinary watches never got there, and paid for a track for each process and key, and a join for each rise:

- any watch with `WITHIN` or `FOR`, since a turn had no wall time;
- a key whose holder was killed, under `WHILE ALIVE`, for the rest of the run;
- a keyed `ALL`, and terms on named processes;
- a watch with one more raised flag, such as `testing@driver`;
- a key that is handed on by a server that lacks the stamps.

The first and third showed in a profile of the fleet's recording. For the rest, `TimeForms` plays five ways of handing keys over under each form of watch and each clause, at two sizes.

## Deadlines

A clause only rules matches out, so stamped turns need nothing new. But leases run out with no message, and a killed holder tells nobody. So an interval has a **deadline**, after which no start can match it, and a newcomer that is past it may **expire** it.

The difficulty is that the two orders mix. If A is before B by the clock and B before C by a message, C's clock may still be slow. If A is before B by a message and B before C by the clock, A's clock may be fast.

| option | outcome |
| --- | --- |
| Turns by messages alone | Not built. It leaves out real leases and every crash test |
| A wall time in each turn | Not built. It doubles the notes, and a newcomer would have to read them all |
| **Three words for each key**: the latest deadline of all that have ended, of all that have expired, and of all before the latest turn | Chosen. The first covers a fast A, and the second a slow C. The logs of holds and the tracks' barrier use the same words |

The clock is asked before the search, so `FOR` costs less than the plain watch. It allows for the tolerance only once the run has two machines. That is safe, since each newcomer is compared with the stored deadline anew.

A dead holder of a semaphore stood for the holds before it in its chain. When it expires it leaves a hold of no length at its predecessor's end, which later holders must follow.

| the fleet's recording, one watch | effort a message, before | after | ns in the shards, side by side |
| --- | --- | --- | --- |
| leases `WHILE ALIVE`, with no death: the plain path | 1.3 | 1.3 | 89 after |
| leases `WITHIN 50ms` | 1.6 | 1.3 | 154, then 84 |
| leases `FOR 5m` | 0.8 | 0.5 | 56 after |

## The other forms

Each figure is the effort of one hold, among 300 clients, just before and after that change. The plain lock has 135.

| form | change | before | after |
| --- | --- | --- | --- |
| a lock beside `busy@p0`; beside `busy@$a` | Joins go through a process's keys, so every interval had to be on its shelf. But only a key that has been **crowded** can be in a match. The rise that crowds it shelves those that it overlaps | 177; 313 | 135; 217 |
| `AT LEAST 3` beside `busy@p0` | The same | 552 | 170 |
| a lock whose server lacks stamps | Once the watch may skip what doubts hide, each hand-over still took an elimination to find the newest doubt. One short search back to the same server finds it | 1,132 | 94 |
| `AT LEAST 2` there | The same | over 83 µs | 134 |
| a stamped lock under `WITHIN`, with clocks 5 ms apart | Changes came in the wall clock's order, so a rise often came before the fall that it followed. The order now changes to whichever has fewer rises out of turn | 241 | 136 |

A keyed `ALL` over n processes is a semaphore with n - 1 permits, so it got the cover by chains. A hold costs 252 among 40 processes. Among 300 the plan is too long for that, and a hold costs 544.
On the fleet's recording, its ten watches of teams fell from 6.8 to 1.8 a message. That was not measured apart from another change, by which a watch reads only its own processes, and which is most of it.

A wrong turn: the first way to find the server's doubt was a binary search for the earliest one after the end. It counted little effort, and took half of the matching's time in the profile.

## Each shortcut switched off

| off | effect | kept |
| --- | --- | --- |
| turns | standard load: 4.5 to 5.8 a message | yes |
| the log of readers; the cover by chains | fleet: 12.7 to 16.5; to 16.9 | yes |
| skipping ahead in a wide watch | standard: 7.7; fleet: 20.9 | yes |
| keeping a wide watch up | fleet: 12.3, but 141 MB read again, against 26 | yes |
| dropping a head by the landmarks | standard: 4.6 | yes |
| the barrier; the cover's look back | none on a recording, but each fails its test of effort | yes |
| prefetching | two keyed watches of the fleet: 324 to 370 ns, side by side | yes |
| a selection's remembered answers | a count as a backlog: 112 to 304 million | yes |
| the check of each demand at a rise | two counts of one: 60 to over 83 µs a hold. But 2,000 terms: 41 million to 287,000 | for short parts |
| a barrier at the last end, for many holders | fleet: 12.6, and no test fails. The cover has taken its place | **no** |
| extra barriers after turns are interrupted | none | **no** |
| the cover's augmenting paths; the elimination's quick first pass | none on these loads | yes: each [gains on another](bursts.md#four-shortcuts-that-had-shown-no-gain) |

Asking no question while the cover may have another chain gave 12.6 for 12.7, and was left out.

## The whole fleet

With its 20 watches, the recording's effort fell from 18.7 to 11.4 a message, and the shards' time from 692 to 479 ns side by side. Both include the other changes to the checker of the same time.

One live run, `soak --shape fleet --shippers 30 --watch-count 20 --pairs 0 --seconds 20 --warm-up 20 --seed 7`, was level at its end with every answer right, on 5.5 cores. Its p50 was 180 ms, but its p99 was 6.4 s.
The machine's load was about 50, and that tail was not profiled. An earlier run, at a load of 574, found nothing in its window and was stopped.

## What is left

- Where joins need shelves, a key that was crowded once stays in tracks. With skewed clocks, the rises before the order changes crowd many: `AT LEAST 3` beside `busy@p0` under `WITHIN` then costs 851 among 40 clients, and over 83 µs among 300.
- `AT LEAST 1` of one flag beside `AT LEAST 1` of another has no rivals, so each rise looks at every process: 1,569 among 40.
- Under `FOR`, holders that really overlap for a moment each take an elimination. That was not timed.
- A writer asks about the last writer, though a reader between them has often shown it.
