# Two threads that raise one flag

## Problem

A flag belongs to a process. When two threads of one process held a lock at once, the second raise was no change, and the watch ended `never-held` with no hint.
The real answer is a flag that counts its holders. Until then the report should at least say that it happened, and the common call should not pay.

## Options

| option | verdict |
| --- | --- |
| Count every repeated raise | No cost at all, but a loop that sets its state on every turn would set off the hint in most programs |
| Count repeats only once two different threads have repeated | No cost either, but it misses the single double hold, which is the usual bug |
| Keep the raiser's id, and record each repeat by another thread | Exact. But a pool whose threads each say `serving.set(true)` would write a record for every request |
| **Keep the raiser's id, and record once for each interval** | Chosen. There are never more records than raises. Three threads in one interval count once |

It is a lower bound on double holds: once the first thread has lowered the flag, a raise beside the second is an ordinary change.
The count is for a flag's name, with any key. A base keeps the sum.

## Cost

One store in a raise, to a cache line that it writes anyway, and eight bytes for each true key.

| `measuring/benchmarks/run Direct`, ns | before | after |
| --- | --- | --- |
| flag change | 60, 54, 54 | 60, 61, 54 |
| keyed flag change | 69, 73, 68 | 60, 57, 69 |

The runs alternated, on four cores of a machine with a load average above 50, and each has an error of 13 ns or more. So they show only that the cost is not large.
With every table at its bound, a vector probe's heap is 3.4 MiB.

Once calls race, the id is stored just after the call's turn. A thread that is descheduled there can make the count wrong by one. It is a hint, and decides no verdict.
