# Landmarks

**Problem.** A new holder of a key must follow the last holder's end. Counted by the age of that end, a third to two thirds of the
[searches](searching-from-both-ends.md) were for ends more than a quarter of a second old. Those are the dearest: the end's hearers have left every cache.
The memo of earlier answers helps only where the same two processes meet often. It took 45% of all questions among 60 holders, and 12% among 300.

**Choice.** Every 256 records for each live process, one recent send becomes a *landmark*. Some of its past is found by a breadth-first search that visits each
process once. Some of its future is found by the skimmers, which look at the new receives of a process that is not yet marked. A point in that
future follows any point in that past, which is two array loads. A landmark can only say yes, so it changes no answer; `CausalityTest` holds it against whole vector clocks.

Replays of recorded soaks through one checker, with and without landmarks and nothing else changed. They are single runs on a virtual machine, so the counted effort says more than the time.

| recording | effort for each tick, without | with | CPU for each tick, without | with |
| --- | --- | --- | --- | --- |
| `standard` | 94,000 | 81,000 | 3.3 ms | 3.1 ms |
| `queued` | 182,000 | 78,000 | 5.2 | 3.9 |
| `cells`, 10,000 processes | 595,000 | 389,000 | 38.9 | 35.6 |

They answer 51% of the questions of `standard`, and nearly all about ends over 0.3 s old. At 10,030 processes they answer 35%, and half of those between 0.2 and 0.6 s.
They cost 3 to 4% of a checker. Watches without variables [use them too](wide-cuts.md), to drop old intervals with no search.

## What failed

- **Marking the future on the checker's own thread**, after the skimmers. At 10,030 processes it was half of a step's serial time, since each window was in another core's cache.
- **Looking only at the last eight receives.** In a backlog a history is read hundreds of records at a time, so word of the landmark made one hop in a pass.
- **A period of 128 or 1,024 records** made no difference that could be measured on `standard`.
- The first recording at 10,030 processes showed no gain at all. Its service had been starved of CPU by the node beside it, and lagged by seconds. A recording must be made with the node at a low priority.

## Limits

There is one chain of landmarks for a run. Groups that never talk, and consumers that lag by seconds, mostly fall back on the memo and the search.
