# What the fixes since 0.4.0 cost

57c40504 (0.4.0) and e06bf967 ran in turn, three times each, on 32 cores that ran nothing else. Every answer was right in every run.
The machine's host was short of CPU during both first runs and the second of 0.4.0, which are marked with a star.

| load | figure | 0.4.0 | e06bf967 |
| --- | --- | --- | --- |
| `soak --scale 1 --seconds 30 --pairs 0` | cores | 1.50\*, 2.41\*, 1.40 | 1.75\*, 1.39, 1.51 |
| | p50 delay, ms | 17\*, 66\*, 14 | 88\*, 15, 15 |
| | p99 delay, ms | 269\*, 1,762\*, 31 | 420\*, 47, 30 |
| the same for 60 s, with `--faults nodes` | cores | 3.19\*, 3.33\*, 3.56 | 4.02\*, 3.88, 3.71 |
| | p50 delay, ms | 6,820\*, 24\*, 16 | 18\*, 16, 16 |
| | p99 delay, ms | 21,032\*, 1,165\*, 89 | 847\*, 444, 232 |

With no faults, no cost shows. With faults, the median CPU is 17% higher, and the ranges do not meet. The p99 delay may be higher too, but 0.4.0 has only one
undisturbed run. Which fix costs this is not known.

## 10,030 processes

`soak --transport memory --scale 16.67 --rate 9000000 --seconds 30 --warm-up 30 --pairs 0` ran on 0.4.0 and 6bbb116d in turn, in two series of three. The first
series kept only the end of each output, without the delays. A star marks a run in which the checkers were behind, or all three nodes checked.

| figure | series | 0.4.0 | 6bbb116d |
| --- | --- | --- | --- |
| cores | first | 14.7\*, 8.6, 10.1 | 15.2\*, 9.4, not kept\* |
| | second | 15.9\*, 8.8, 10.4 | 9.3, 9.6, 10.2 |
| p50 delay, ms | second | 2,138\*, 57, 66 | 61, 59, 62 |
| p99 delay, ms | second | 3,712\*, 211, 378 | 342, 386, 453 |

No cost in CPU or median delay shows beyond the noise. The p99 delay may be somewhat higher.

**One run of 6bbb116d failed,** the last of the first series. Its cores waited 221 s for their host, against at most 42 s in any other run. Matches were found only after the
service had stopped, which `soak` counts as wrong. The end of its output shows no other kind of mistake, but its counts were not kept. Every answer was right in the other eleven runs.
