# What a detection costs the checker

## The problem

At 1,000 detections a second, joins, decisions and proofs were 42% of a checker's time. Behind hubs with lagging consumers, the clocks of 60 a second were 23%.

## Changes

One checker replays a recorded run, with its caches flushed at each tick of 10 ms. Old and new ran alternately or side by side, on a virtual machine whose speed changed by half between runs.
The shares of a profile are steadier than the times.

| change | shape | share of the checker's time | ms a tick, before | after |
| --- | --- | --- | --- | --- |
| The barrier of a key is the end of the turn before the last. It was the last turn's start, which an overlapping rise does not follow, so each overlap visited every holder that the key had ever had | `buggy` | visiting holders: 13% to under 2% | 4.5, 4.4, 4.2 | 3.5, 4.5, 4.0 |
| A cone's turn ends half way to the other side's front. It read up to 2,080 records of each process, most of them below where the sides meet | `buggy` | the cone: 18% to 7%. The forward side rose from 5% to 7% | 3.5, 4.5, 4.0 | 3.5, 3.8, 4.4 |
| An entry is found by probes, from the last message that anyone had received in time. It was a walk over up to 1,000 events, each of which scanned the process's hearers again | `brokered` | entries: 22% to 12%. Counted effort a tick: 403,000 to 117,000 | 4.0, 3.7, 4.9 | 3.2, 3.5, 2.9 |
| `Literal` has its own `equals` and `hashCode`. A record's go through method handles, which are slow in code that seldom runs | `standard` | the least binding: 1.5% to 0.8% | | |

The second and third were timed together. On `buggy` their gain is within the noise of the times.

A new test with a long backlog found a clock that was reported as a bound, though the history that it needed was stored and only unread. A match of up to six processes now waits for such history.

## What failed

| idea | outcome |
| --- | --- |
| try a short, incomplete search before each probe, since a yes is cheap | six settings: 12 to 90% more effort, and no less time. Most probes are noes |
| ignore unread history that the point is too early to have heard of | the same effort on `brokered` |

## What is left

The aim was tens of microseconds. In a live run of `buggy` a detection costs each racer about 130 us, of which the two clock entries are 50. An exact entry needs one complete no, which visits about
a hundred processes. At 60 detections a second the code is cold, and one costs 0.7 to 1.1 ms. Behind hubs whose clocks differ, the faster hub must be scanned down to the slower one's time:
going forwards would mean all that its consumers heard during their lag.
