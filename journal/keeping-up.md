# Keeping a wide watch up while one part does not hold

## The problem

While one part of `ALL` has no interval, the others must still drop their old intervals, or a match would find hours of backlog. Each watch did that about once a second, with one cone of all its starts.
At 10,030 processes a few that are seldom heard lag by a quarter of a second in Lamport time. The cone goes newest first, so it read that much of every process, in one call that nothing could interrupt.

## Options

One checker replays 10,030 processes at 7.5M messages a second, with only the watches that have no variables. The figure is their share of its CPU, most of the rest being the reading. Each option was run once, in the order given.

| option | share | remark |
| --- | --- | --- |
| as it was | 38% | |
| a cone's turn ends at twice its depth, and the search can pause | 31-33% | kept. The number of turns mattered more than their length |
| instead, one search from both ends for each part | 46% | too many gave up, and then the cone was needed all the same |
| rest for longer after a costly round | 28% | the events left the windows: 406 MB read again, against 71 |
| first a cone that follows only the watch's own processes | 23% | no help where they talk through others |
| first the landmarks, then the cone | 24% | landmarks miss the processes that are seldom heard, and one of those costs the whole cone |
| **landmarks; after a round a short search; after five the cone** | 18-19% | chosen. 133 MB read again |
| a second cursor that runs ahead with no proof | | not built: a start that comes late and old would send the watch back to the beginning |

Side by side with the second row, the choice took 72 ms of CPU for each tick of 40 ms against 91, and the p99 of a tick's elapsed time fell from 340 ms to 122. The recording's ticks are uneven, so
neither figure is a step's length. On the standard load these watches are 5% of a checker, and were 6%.

A part also passes over all new events at once while the counts of its own flags have not changed.

## What is left

A third of what remains is reading the events of parts whose flags change often, one by one, and nearly a third the short searches.
