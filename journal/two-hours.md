# Two hours on small disks

The two-hour soak needs some 45 GB on a checking node, and the machines had 24. Only 8 of those could be made to lose unsynced writes.
So it runs with a retention, and the node whose power is cut is the one that was replaced, after the long pause has been trimmed.
[The manual](../docs/two-hours.md) has the run that stands.

## The retention

| commit | seconds | retention | no fault: p50, p99, ms | cores | power cuts, and the longest delay |
| --- | --- | --- | --- | --- | --- |
| `d7f0422` | 7,200 | 120 s | 54, 269 | 4.1 | one: 4,379 ms |
| not noted | 190 | none | 49, 156, faults included | | four: 463 ms |
| `1f33586` | 600 | 120 s | 46, 128 | | one: 4.4 s |
| `cd26f57` | 240 | 120 s | 28, 93, faults included | 1.7 | four, on all three nodes: 327 ms |
| `cd26f57` | 210 | 120 s | 29, 84, faults included | 1.7 | two, of a node that had just been replaced: 148 ms |
| `cd26f57` | 7,200 | 300 s | 40, 192 | 3.2 | one: 378 ms |

Both runs of two hours had all 50,002 plants right. The last three rows ran on another day, on faster machines, so the table does not show
that the code got faster, nor how much the longer retention gave.

Both stalls came when the replaced node lost power, so one guess was a fault in how a replacement takes its seat. The fifth row tried just that, and had no stall.
Another was that the subscriber waited on the dead node, but it follows two. What is left is that the other checker was starting again at a base, which takes longer on
slower machines. That was never caught in the act. A longer retention makes it rarer, and 300 s is about the longest that fits the 8 GB.

The cure would be to start the new checker beside the old one, and to stop the old only once the new is level. That needs a second cache in the same heap, and is not built.

## The second hour

Delay rose in both long runs: from 52 and 209 ms to 70 and 360 in the first, and from 36 and 117 to 48 and 280 in the second.

| seen in the second | which suggests |
| --- | --- |
| the debugger's CPU steps from 2.7 to over 4 cores as the paused process resumes, and settles at 3.7 | something that the pause leaves behind, or a feedback that it sets off |
| late in the run, the third node stepped in at each of the bases that were watched, and the maker of bases took a third of a core | a slow base leaves more to read again, so a checker is behind for over 15 s, and a third one joins |
| the application's own CPU rose by 11%, and a node's full collections went from 155 to 268 ms | the machines slowed as well |
| full collections of 200 to 370 ms, and frequent changes of the ledger's leader | such a pause outlasts the election timeout, which would account for much of the p99 |

None of these was tested by itself. A run with the pause in its first minutes would tell the pause from age.
