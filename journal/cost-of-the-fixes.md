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
