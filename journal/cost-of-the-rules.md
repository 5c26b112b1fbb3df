# What recorded lengths, doubts and clock checks cost

**Question.** Nodes now record lengths, shippers compare clocks, and the checker asks more of each match. Does the standard load pay for that?

Each table is `1fed7a1c` and the new code in turn, three times, on a virtual machine of 32 cores that ran nothing else. Every run found all 1,202 plants and nothing else.
The changes were timed only together.

## No faults

`soak --transport memory --shippers 3 --pairs 0 --seconds 20 --warm-up 25 --seed 31`, against `d5d8b411`.

| | `1fed7a1c` | new |
| --- | --- | --- |
| debugger's cores | 1.45, 1.60, 1.21 | 1.59, 1.52, 1.22 |
| of those, three shippers | 0.121, 0.137, 0.092 | 0.147, 0.142, 0.104 |
| p50, ms | 24.7, 21.8, 21.4 | 21.6, 25.4, 22.2 |
| p99, ms | 36.6, 39.7, 34.8 | 37.6, 38.8, 33.6 |

The runs differ more than the versions. The shippers took more in each pair, by 0.002 to 0.009 cores each, which may be the clock checks. On 1,000 hosts that would matter.

## Nodes fail

`soak --scale 1 --seconds 60 --faults nodes --pairs 0 --seed 47`, against `03dd645c`. The machine's own host was short of CPU in five of the six runs, and the delays follow that wait, not the version.
So this shows right answers, and says nothing of cost.

| | `1fed7a1c` | new |
| --- | --- | --- |
| seconds that the cores waited for their host | 1,289, 550, 254 | 234, 566, 8 |
| p99, ms | 14,698, 5,115, 116 | 144, 1,364, 106 |
| longest delay, ms | 15,324, 5,300, 220 | 300, 1,537, 166 |
| debugger's cores | 3.29, 2.96, 3.59 | 3.14, 2.96, 3.78 |
| faults | 5, 6, 8 | 7, 5, 8 |
