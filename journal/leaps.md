# Leaping over a wide watch's intervals

## The problem

`ALL idle@*` and `ALL flushing@*` took 27 ns a message in the fleet's replay, or 500 ns for each change of their flags. The [jump from start to start](what-matching-costs.md) skipped the receives, but not the changes:
twice a second, each of 2,000 parts read all of its own, to keep its interval's number and to leave no backlog. A process has a row for each tick, and each row is a cache miss.

## The options

| option | outcome |
| --- | --- |
| Feed the parts from the pages' sorted list of changes | Not built. It is still work for each change, and needs a queue for each part |
| Note each part's counts at every round, and later go to such a bookmark | Not built. A cursor copies eight events at once, which is most of a round's, so any visit costs nearly as much as the walk |
| **Count backwards from the present** | Chosen. The index has each flag's raises and falls so far. Less those after a recent point, they say how many intervals lie before it |

A part that can leap is left alone for 15 rounds of 16. It leaps when a search meets it, and all do before an elimination, to where a landmark shows.
It lands before the last whole interval, which it then reads and drops as usual, so a near miss is still explained. It never leaps over a restart or a gap, and a flag that has stopped changing is visited at once.

## Measurements

Samples of 1 ms in one replay of 88M messages for each build, on three busy cores. The encoder, which did not change, had 6,187 and 5,697 in the same runs.

| | before | after |
| --- | --- | --- |
| rounds | 1,532 | 233 |
| searches from the latest start | 716 | 586 |
| both watches | 2,395 | 884 |

## What is left

The searches: each meets some tens of processes, and a leap opens two or three rows. A part with a key, or with two flags, still reads every change, since the index does not count those.
