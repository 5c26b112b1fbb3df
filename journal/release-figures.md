# The figures of the release

## 0.6.0

[Performance](../docs/performance.md) has the figures. They took four fresh virtual machines of 32 cores, with seeds from 78280 up that nothing was tuned on. Each build ran its own `soak`.

- **Most loads shared a machine,** each pinned to cores of its own, since there was an hour for all of them. They shared its disk and caches. Only the standard load ran alone.
- **Six cores are tight for 0.5.0,** which takes over three beside the service. So its runs below overstate the gain, and the manual gives its best.
- **The host took CPU in two rounds of the shapes.** The machine's cores waited 92 s in all during the first of 0.5.0, and 2,099 s during the third of 0.6.0, against under 4 s otherwise.
  In that third round `brokered` had found its plants when it was stopped, `buggy` and `churning` none, and `queued` had not reported. Their answers are unchecked.
- **The race with Jet gave nothing,** for Jet, 0.5.0 or 0.6.0. Six plays of a recording of 120 s were stopped at 175 s, and two of one of 40 s at 140 s. Whether the experiment hangs or is slow to prepare was not found out.
- **The replays ran while the machine's other cores were crowded.** The lock watch gained nothing in time, though its counted effort fell from 3.3 to 2.5. With all watches the effort fell from 8.1 to 5.8.
- The first version, `96b6c8e`, was not run again. Its figures are below.

| 0.5.0 on six cores | cores | p99, s |
| --- | --- | --- |
| `quorums` | 4.69; 3.34; 4.67 | 16.6; 0.40; 1.4 |
| `brokered` | 4.40; 3.22; 3.44 | 2.1; 0.18; 0.23 |
| `queued --lag 20` | stopped; 3.12; 4.38 | 0.32; 1.8 |
| `churning` | stopped; 4.72; stopped | 24 |
| `buggy` | stopped; 4.81; 4.59 | 4.8; 24 |

## 0.4.0

The build of [its manual](#the-manual-of-040) is `f818ac2a`, its previous release is `1fed7a1c`, and its first version is `96b6c8e`.
The three ran in turn on one idle virtual machine of 32 cores, three times, with seeds 9041 to 9043.

- On the standard load, the ranges of cores and delays overlap those of `1fed7a1c`. Only the shipper's memory is clearly better.
- At 10,030 processes, `1fed7a1c` was stopped after 105 s, before its verdicts. Its figures are from `--series`.
- In the third round, the machine's CPUs waited 13 s in all for the host's while `f818ac2a` ran, against 4 to 7 s otherwise. Whether that explains the slow third run at 10,030 processes is not known.

Faults and other loads ran once each, on a second machine, so they have no spread. The sixteen runs were worse than at `517c80e7`: 4.44 cores and a p99 of 147 ms, against 3.6 to 4.1 and 49 to 83.
They shared the machine with two other loads, and the cause was not sought. `racers-lost` had 40 s where the earlier runs had 60.
The probe, the forms of watches, Jet, wide matches, floods, piles, retention and commands were not timed again.

The standard load was timed again at `88ff5608`, after the last change to the product's speed, in turn with `1fed7a1c` and on the default seed. The manual has those runs.
Both had `--alternate` this time, and then `1fed7a1c` also seemed to take 1.7 bytes a message. So the gain in disk below was a fault of the meter, now mended: it read the disks while the nodes were still erasing the alternating run.
These were the figures of `f818ac2a`:

| what | target | measured | the previous release | the first version |
| --- | --- | --- | --- | --- |
| messages a second | 1.5M | 1.5M | 1.5M | 0.25M |
| cores of the nodes and the shipper | 0.6 | **1.42; 1.36; 1.33** | 1.40; 1.42; 1.38 | 7.96; 7.41; 7.04 |
| the application's rise, cores, each ± 0.08 | 0.3 | **0.61; 0.57; 0.67** | | |
| thousands of messages a second for each core, the rise included | 1,500 | **737; 777; 749** | | |
| delay p50, ms | 10 | **16.2; 15.3; 14.5** | 14.7; 16.0; 14.7 | 43; 49; 38 |
| delay p99, ms | 25 | **29; 27; 26** | 25; 36; 31 | 846; 479; 415 |
| longest delay, ms | | 70; 67; 55 | 70; 100; 81 | 937; 519; 508 |
| stamp, bytes | 16 | 16 | 16 | 613-617 |
| traffic, as a share of the application's | 0.2 | 0.13 | 0.13 | 4.5 |
| disk for each copy, bytes a message | 6 | 1.75 | 2.9 | 81 |
| a node, resident MiB | 1,536 | 1,041-1,043 | 1,036-1,056 | 1,313-1,366 |
| a shipper, resident MiB | 128 | 92-94 | 97-102 | 118-119 |
| final verdicts, s | 10 | 0.18-0.20 | 0.19-0.21 | 0.23-0.27 |

The rest of this page has the figures that were taken before, with their commits.

## Figures of earlier builds

Figures are of `2cf47d2` unless they name another commit, on virtual machines with AMD EPYC cores and OpenJDK 17. The standard load had 32 cores, and the rest 8. The same run can differ by 30%
between machines. Release 0.2.0 (`7494040`) ran in turn on the same machine. A cell gives each of three runs, or their range, and **bold** misses the target.
No soak of `2cf47d2` had a missed plant, a false alarm or a wrong verdict. [Soak](../docs/soak.md) defines the fields, and [Scaling](scaling-at-0.4.0.md) has runs on separate machines.

### Builds after `1fed7a1c`

`cde4cc99` and `1fed7a1c` ran in turn on 32 idle cores. Every answer was right.

| `./cutwatch soak --pairs 0` with | what | target | `cde4cc99` | `1fed7a1c` |
| --- | --- | --- | --- | --- |
| `--seconds 30 --warm-up 30 --seed 7` | cores | 0.6 | **1.56; 1.56; 1.70** | 1.51; 1.57; 1.55 |
| | p50, ms | 10 | **16.1; 16.3; 17.5** | 15.7; 16.1; 16.8 |
| | p99, ms | 25 | **43; 31; 33** | 34; 32; 30 |

Sixteen runs at once (`--transport memory --scale 0.1 --runs 16 --seconds 20 --warm-up 20`) carried 2.41 million messages a second at `517c80e7`.
In three runs they took 3.6 to 4.1 cores, with a p50 of 23 to 27 ms, a p99 of 49 to 83 ms and 1.05 GiB a node.

At 10,030 processes (`--transport memory --scale 16.67 --rate 9000000 --seconds 30 --warm-up 30`), `d448b954` ran in turn with `1fed7a1c`, which found up to a quarter of the plants only after the service had stopped:

| what | `d448b954` | `1fed7a1c` |
| --- | --- | --- |
| cores | 8.4; 8.2; 8.7 | 11.1; 11.7; 10.7 |
| p50, ms | 53; 51; 55 | 34,647; 30,331; 23,573 |
| p99, ms | **421; 272; 412** | 63,749; 64,695; 33,686 |
| a node, GiB | **2.9; 2.9; 2.9** | 6.2; 6.1; 5.8 |

With 300 hosts (`--transport memory --shippers 300 --seconds 20 --warm-up 30 --seed 6`), `b1f52a50` ran in turn with `fa995b2e`:

| what | `b1f52a50` | `fa995b2e` |
| --- | --- | --- |
| the nodes' cores | 1.82; 1.89; 1.81 | 2.77; 2.48; 2.58 |
| all shippers' cores | 4.12; 4.12; 4.12 | 5.11; 4.52; 4.63 |
| p50, ms | 47; 47; 45 | 86; 84; 83 |
| p99, ms | 88; 87; 83 | 111; 107; 108 |

The fleet, with 30 shippers, a retention and a window of 30 s, **misses** its 3 cores, its p99 of 100 ms and its 1.5 GiB. In three runs the nodes took 5.5 to 6.1 cores, with a p99 of 0.94 to 1.26 s and 1.6 to 1.7 GiB each.
[The journal](bursts.md) has the method.

`measuring/benchmarks/fault.py` plays a fault under the standard load, in memory. Each of these ran three times on 16 cores, at `ef0ad008`, with every answer right:

| fault | what | target | measured |
| --- | --- | --- | --- |
| `host-late`, for 30 s | level after, s | 5 | **11.4; 11.6; 9.6** |
| `two-down`, of six nodes | longest delay, s | 2 | 0.08; 0.07; 0.16 |
| `zone-down` | longest delay, s | 2 | 0.42; 0.22; 0.19 |
| `racers-lost 60` | level after, s | 5 | 3.7; **5.2**; 2.9 |

### What each form of watch costs

`measuring/benchmarks/tokens 15 1500 1 FORMS` replays 15 s of 600 processes, with 100,000 changes and about a million messages a second, through one checker on one thread. It is no live run on three nodes.
The CPU includes the messages and the compiler, and 10,000 ns a change is one core. Each form ran three times at `5c3345f4`, and the lock nine times. The target is 1.5 times the lock.

| form | watch | ns of CPU a change | times the lock, by medians | heap, MiB |
| --- | --- | --- | --- | --- |
| `lock` | `lock[$k]@$a AND lock[$k]@$b` | 5,510-6,640 | | 84 |
| `tokens` | `writing[$k,$x]@$a AND wrote[$k,$y]@$b AND $x < $y` | 7,005-7,952 | 1.24 | 149 |
| `raised` | the same, and `wrote` is never lowered | 7,559-7,878 | 1.24 | 170 |
| `log` | `committed[$k,$x]@$a AND committed[$k,$y]@$b AND $x != $y` | 5,851-6,497 | 0.99 | 212 |
| `limit` | `used[$k]@$a > quota[$k]@$a` | 4,271-4,471 | 0.70 | 65 |
| `feeds` | `safepoint@$a > checkpoint[$k]@$b` | 7,045-7,703 | 1.15 | 93 |
| `shards` | `committed[$k]@$a > stored[$k]@$b` | 8,237-9,581 | 1.40 | 99 |
| `holds` | `AT LEAST 2 HOLDS lock[$k]@*` | 6,050-7,100 | 1.12 | 103 |
| `permits` | `AT LEAST 11 HOLDS permit[$k]@*` | 6,310-6,820 | 1.07 | 88 |
| `twice` | `TWICE paid[$k]@*` | 5,150-5,440 | 0.88 | 111 |
| `replicas` | `AT MOST 1 replica[$k]@* AND placed[$k]@$a` | 7,356-8,109 | 1.26 | 247 |

The compiler's share flatters these ratios. By the time that a shipment takes in the second half of a run, `permits` costs **1.7** times the lock, and `replicas` 1.5.

### Against Hazelcast Jet

[`measuring/experiments/jet`](../measuring/experiments/jet) plays the standard load's lock watch alone. In three runs on 32 idle cores, Jet took 0.60 to 0.69 cores,
which is 2.2 to 2.5 million messages for each, with a p99 of 22 to 23 ms. The target is twice that, and is **missed**: `fa801177` took 1.41, 1.32 and 1.52 cores, with a p99 of 40 to 51 ms.
Those runs had a warm-up of 30 s, not 40. Beside the first, Jet took 0.72 cores. Beside the other two it gave no result, for a reason that is not known.

### The standard load

`./cutwatch soak --seconds 60 --pairs 1 --seed 41`: 600 processes on sockets, 1.5M messages a second, three nodes and a shipper.

| what | target | measured | 0.2.0 |
| --- | --- | --- | --- |
| thousands of messages a second for each core, everything counted | 1,500 | **811; 802; 684** | 614; 518; 616 |
| cores of the nodes and the shipper | 0.6 | **1.16; 1.20; 1.20** | 1.54; 1.44; 1.43 |
| the application's rise, cores | 0.3 | **0.69; 0.68; 1.00** | 0.91; 1.46; 1.00 |
| delay p50, ms | 10 | **15.0; 15.5; 14.6** | 21.0; 19.9; 19.9 |
| delay p99, ms | 25 | 24.2; 24.2; 24.9 | 45; 32; 36 |
| longest delay, ms | | 73; 56; 45 | 144; 102; 138 |
| stamp, bytes; traffic | 16; 0.2 | 16; 0.130 | 16; 0.129 |
| disk for each copy, bytes a message | 6 | 2.9 | 2.9 |
| a node, resident MiB | 1,536 | 1,022-1,049 | 1,203-1,206 |
| a shipper, resident MiB | 128 | 107-109 | 96-98 |
| final verdicts, s | 10 | 0.15-0.16 | 0.14-0.16 |

Of the median delay, 4 to 6 ms is in the spool, 1.5 in reaching a disk, 3 in the search and 4 in the commit. Each rise is from one pair of short runs, and makes most of the spread in the first row.
The host was short of CPU in the first run of 0.2.0. Checkers' scratch files are not in the disk figure: [Deploying](../docs/deploying.md#sizing) has them.

### What the fixes since 0.3.0 cost

`./cutwatch soak --seconds 40 --pairs 0 --seed 7`. The two commits ran in turn on 32 idle cores, and every answer was right. The first run of 0.3.0 was short of its host's CPU.

| what | `cf8bb737` | 0.3.0 |
| --- | --- | --- |
| cores of the nodes and the shipper | 1.41; 1.39; 1.38 | 1.48; 1.25; 1.28 |
| delay p50, ms | 15.5; 15.5; 15.5 | 17.7; 15.4; 14.6 |
| delay p99, ms | 30; 27; 31 | 77; 27; 26 |
| delay p99.9, ms | 66; 78; 76 | 183; 56; 51 |
| the largest node, resident MiB | 1,034-1,053 | 1,054-1,067 |
| a shipper, resident MiB | 98-100 | 102-106 |

Against the two undisturbed runs, the fixes take about a tenth more CPU, and add about 20 ms at p99.9.

In `measuring/benchmarks/run crowd 3` at `8a9f4e2e`, a call from 64 busy threads on 3 cores took **114-118**, **83-87** and 36-41 µs at p99.9, with 0, 2 and 20 µs of work between rounds. 0.3.0 took 8-21, 7-9 and 4-5, and the target is 50.
That is the price of [keeping up on many cores](bugs/threads-wait-for-each-other.md).

### Other shapes

`./cutwatch soak --transport memory --shape SHAPE --seconds 40 --warm-up 20 --pairs 0 --seed N`, for seeds 811 to 813. 0.2.0 ran as [another build](../docs/soak.md#another-build).
The targets are 1.5 cores for the nodes and the shipper, and a p99 of 50 ms. Of the other shapes, only one run of `quorums` meets both.

| shape | cores | p50, ms | p99, ms | 0.2.0: cores | p50 | p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `standard`, for comparison | 1.49; 1.70; 1.76 | 15-17 | 25; 31; 28 | 1.92-2.04 | 21 | 41-50 |
| `queued --lag 20` | **2.13; 2.67; 2.06** | 18-38 | 49.8; **1,338; 55** | fell behind | | |
| `brokered` | **2.57; 2.32; 2.75** | 20-25 | **89; 94; 78** | 2.84-3.08 | 34-40 | 176-225 |
| `quorums` | **1.73**; 1.48; **1.51** | 15-16 | 42; 23; 23 | fell behind | | |
| `churning` | **2.25; 2.19; 2.30** | 24-25 | **78; 102; 73** | 2.93-3.26 | 185-227 | 364-459 |
| `buggy` | **2.73; 2.75; 2.65** | 33-35 | **369; 290; 206** | 4.06-4.40 | 21-24 s | 56-63 s |
| `cells --scale 3`: 1,800 processes, 900,000 messages a second | 1.89; 1.88; 1.82 | 18-19 | 35; 33; 34 | not run | | |

- The host stole 19% of the CPU in the second run of `queued`, and at most 1.1% in the other runs of `2cf47d2`.
- A run that fell behind had not found 227 to 1,196 of its 1,200 plants when its window ended, and was stopped at 150 s.
- In `churning` a node took 1,404 to **1,610** MiB, against 1,195 in 0.2.0, and the shipper 125 to **129**. In `cells` the shipper took **143 to 148** MiB.
- Traffic in `queued` was 0.19 to **0.24**.

### While nodes fail

The `standard` row above with `--faults nodes`, which gave five or six faults a run.

| what | target | measured | 0.2.0 |
| --- | --- | --- | --- |
| `fault_delay_p99_ms` | 150 | **155**; 131; 119 | 384; 234; 266 |
| longest delay, ms | 1,000 | 301; 213; 267 | 558; 385; 434 |
| cores | | 3.7; 3.8; 3.3 | 3.1; 2.9; 2.9 |
| traffic | 0.2 | **0.21**; 0.17; 0.15 | 0.21; 0.16; 0.15 |

### Wide matches, floods and piles

| in `measuring/benchmarks` | what | target | measured | 0.2.0 |
| --- | --- | --- | --- | --- |
| `wide-cuts` | a cluster's first match of `ALL` over 600 processes, ms | 100 | **308; 350; 391** | |
| | the median match once it is warm, ms | 100 | 68; 80; 84 | |
| `flood 1000000` | committing a million detections, s | | 32; 25; 35 | 40; 26; 32 |
| | a quiet watch's p99 meanwhile, ms | 100 | **109**; 76; **294** | 108; 99; 97 |
| `pile 100000000 1`, one run | 100M intervals behind a silent process: the verdict after the end; a node's memory | 10 s; 1.5 GiB | 1 s; 1.0 GiB | |
| `pile 50000000 50000000 1`, one run | the same with 50M keys, on one node | 10 s; 1.5 GiB | **105 s**; 1.0 GiB | |

Both piles gave the earliest match.

### The probe

These are of `889e68a`, which has the probe of `2cf47d2`. [The journal](probe-cost.md#calls-tails-and-memory-on-other-days) has other machines, on which calls were faster, and cold calls.

| `measuring/benchmarks/run` | what | target | measured | 0.2.0 |
| --- | --- | --- | --- | --- |
| `Direct -prof gc` | send, ns | 25 | 6.3-8.4 | 5.2-5.9 |
| | receive, ns | 25 | **37-41** | 37-38 |
| | flag change, ns | 60 | **69-79** | 63-75 |
| | keyed flag change, ns | 60 | **88-102** | 75-87 |
| | bytes allocated | 0 | 0 | |
| `closed-loop` | a saturated service's loss of throughput, with one request in a write | 2% | 0.9-1.7% | |
| | with eight | 2% | 1.6-**3.5%** | |
| `memory`, one run | heap and spool with 600 peers; with every table at its bound, MiB | 4 | 0.1; 2.8 (`vector`: 0.2; 3.7) | |
| | once for each JVM, MiB | | 17.8; 9.6 on another day | |
| `Vector`, one run | a whole stamp of 600 processes: send; receive, µs | | 5.5; 6.2 | |
| | on a channel, send plus receive: with no change; after a flag change, ns | | 66; 818 | |
| `'Flight\|OpenT'`, one run | for comparison, a Flight Recorder event; an OpenTelemetry span, ns | | 51; 418 | |

`vector` stamps grow with the number of processes, and are smaller than `direct` ones only where a few processes talk much over ordered channels.
[The journal](stamps.md#the-race-on-the-previous-engine) has a race of the two, which was not repeated on this engine.

### Retention

`./cutwatch soak --transport memory --seconds 90 --pairs 0 --seed N`, for seeds 811 to 813, with and without `--retain 30`.

| what | target | with | without |
| --- | --- | --- | --- |
| cores | 10% more | **1.74**; 1.74; **1.90**: 18, 8 and 16% more | 1.48; 1.61; 1.64 |
| p50 and p99, ms | | 19; 32-40 | 17-18; 27-31 |

### Old runs, and many runs

These are single runs of builds shortly before `2cf47d2`, and `long-run` had 4 cores. Every answer was right.

| benchmark, in `measuring/benchmarks` | result |
| --- | --- |
| `node-return 240 --retain 60` | The node that steps in is level in 4.5 s. The node that returns after a minute is level 9.7 s after its launch. The longest delay is 301 ms |
| `node-return 240` | 6.2 s, and 11.8 s, which **misses** the target of 10. The longest delay is 91 ms. No older run was tried |
| `many-runs 1 420 50000 30`: 21M keys that never repeat | No checker is behind, and a node takes 1.1 GiB. Scratch stays at 1.2 to 1.4 GiB from 7.5M keys on. The store stays at 150 MiB until 18M keys, and then reaches 350 as a base is late. The ledger ends at 1.0 GiB |
| `many-runs 90 100`, with `CUTWATCH_NODE_HEAP=1g`, at `5e90631` | No checker is behind, a node takes 1.25 GiB, and verdicts take 2.4 s |
| `many-processes 100000 500 30`, with spools in memory | p50 delay is 26 ms in the first 10,000 processes and 41 in the last. The verdict takes 1 s. A node takes up to 1.75 GiB, which **misses** 1.5, and the shipper 114 MiB. With spools on disk, one thread opened 140 probes a second |
| `soak --scale 0.1 --retain 30 --seconds 900`: 60 processes, 190,000 accounts | 0.68 cores in the first two minutes, and 0.44 to 0.61 in each later two, beside other work. Disk stays at 48 MB |

`long-run` loops a recording of 40 or 60 s through one checker on one thread, with snapshots and a retention of 10 minutes. It has no store or ledger, and its heap includes the recording.
It runs at about 3.5 times the standard load's rate, so 24 hours of that would take 7. That has **not** been run. Each cell is the first hour, then the last.

| replayed | CPU, ns a message | heap, MiB | scratch, MiB | p99.9 of a step, ms | longest pause to save or survey, ms |
| --- | --- | --- | --- | --- | --- |
| the standard load, 5 hours | 199, 190 | 1,073, 1,096 | 694, 716 | 13, 13 | 34, 8 |
| a tenth of the load, 24 hours | 201, 195 | 137, 209 | 73, 83 | 1.6, 1.0 | 11, 1.2 |
| the standard load with no retention, 4 hours, which filled the disk | 174, 201 | 1,078, 1,097 | 4,903, 20,320 | 12, 18 | 33, 8 |

At a tenth of the load, heap and scratch **miss** the target of 10% over the first hour. The heap rises for five hours, and then stays within 206 to 228 MiB. Scratch stays at 83 MiB from the eighth.
With no retention, the p99.9 of a step **misses** that target too. The two runs of the full load are of a slightly earlier checker, and shared their machine.
[The journal](freeing.md) says where a retention's cost goes.

### Commands

Wall time in seconds, start-up included. Traces are from `measuring/benchmarks/make-trace.py PROCESSES MESSAGES`.

| `./cutwatch` | measured | 0.2.0 |
| --- | --- | --- |
| `--version` | 0.33-0.44 | 0.29-0.40 |
| `check TRACE --watches measuring/benchmarks/check-watches.yaml --json`, 6 processes and 100 messages | 0.62-0.71 | 0.52-0.71 |
| the same with 600 and 1,500,000 | 6.8-8.5 | 7.0-11.3 |
| `cluster up` | 3.4-6.5 | 3.4-5.0 |
| `check --cluster` of the large trace, with the one watch `lock[$key]@$a`: 396,501 detections | 26-28 | 18-21 |
| `report RUN` of that | 0.58-0.71 | 0.58-0.70 |
| `report RUN --json`: 153 MB | 2.8-3.4 | 5.5-5.8 |

A node touches most of its initial heap as it starts. `CUTWATCH_JAVA_OPTS=-XX:-AlwaysPreTouch` skips that, for a longer tail of delays in its first minutes.

## The manual of 0.4.0

These tables stood in the manual until 0.6.0, with the targets of their time.

### The standard load

`./cutwatch soak --seconds 30 --warm-up 30 --alternate 20`: 600 processes on sockets, 20 watches, three nodes and a shipper. Release 0.4.0 and the previous one ran in turn on 32 idle cores, and every answer was right.
The first version ran on another day, at a sixth of the rate, with `--pairs 0 --rate 250000 --seconds 10 --warm-up 15`.

| what | target | measured | the previous release | the first version |
| --- | --- | --- | --- | --- |
| messages a second | 1.5M | 1.5M | 1.5M | 0.25M |
| cores of the nodes and the shipper | 0.6 | **1.34; 1.22; 1.17** | 1.39; 1.36; 1.17 | 7.96; 7.41; 7.04 |
| the application's rise, cores, each ± 0.08 | 0.3 | **0.56; 0.59; 0.56** | 0.51; 0.57; 0.53 | |
| thousands of messages a second for each core, the rise included | 1,500 | **788; 830; 869** | 790; 779; 880 | |
| delay p50, ms | 10 | **14.2; 13.5; 14.6** | 14.4; 15.7; 13.9 | 43; 49; 38 |
| delay p99, ms | 25 | 24; 23; 24 | 34; 25; 23 | 846; 479; 415 |
| longest delay, ms | | 76; 62; 61 | 112; 51; 92 | 937; 519; 508 |
| stamp, bytes | 16 | 16 | 16 | 613-617 |
| traffic, as a share of the application's | 0.2 | 0.13 | 0.13 | 4.5 |
| disk for each copy, bytes a message, with `--pairs 0 --seconds 20 --warm-up 10` | 6 | 2.9 | 2.9 | 81 |
| a node, resident MiB | 1,536 | 1,055-1,059 | 1,033-1,054 | 1,313-1,366 |
| a shipper, resident MiB | 128 | 90-93 | 98 | 118-119 |
| final verdicts, s | 10 | 0.16-0.21 | 0.11-0.16 | 0.23-0.27 |

Cores and delays are those of the previous release, within the spread of the runs. Of the median delay, about 5 ms is in the spool, 1.5 in reaching a disk, 3 in the search and 4 in the commit.
Checkers' scratch files are not in the disk figure: [Deploying](../docs/deploying.md#sizing) has them.
A node touches most of its initial heap as it starts. `CUTWATCH_JAVA_OPTS=-XX:-AlwaysPreTouch` skips that, for a longer tail of delays in its first minutes.

### 10,030 processes

`./cutwatch soak --transport memory --scale 16.67 --rate 9000000 --seconds 30 --warm-up 30 --pairs 0`: 9M messages a second on three nodes, in turn on the same 32 cores.
The previous release fell behind, and was stopped before its verdicts.

| what | target | measured | the previous release |
| --- | --- | --- | --- |
| plants found, of 1,202 | all, while the load runs | all, with every answer right | 197; 60; 111 |
| cores | | 9.8; 9.5; 15.5 | 10 to 14 |
| delay p50, ms | | 57; 61; 208 | 23,000 to 28,000, of those found |
| delay p99, ms | 100 | **407; 359; 1,071** | |
| a node, resident GiB | 1.5 | **2.9; 2.8; 3.8** | 5.3; 5.2; 5.1 |

### Faults

`measuring/benchmarks/fault.py FAULT --warm-up 20` plays a fault under the standard load, in memory. A run is level once no detection is over a second late.
The last row is `./cutwatch soak --transport memory --faults nodes --seconds 40 --warm-up 20 --pairs 0`. Each ran once, with other runs on the machine's other cores. Every answer was right.

| fault | cores given | what | target | measured |
| --- | --- | --- | --- | --- |
| `host-late --then 25`, for 30 s | 16 | level after, s | 5 | **8.8** |
| `racers-lost 40 --then 15` | 16 | level after, s | 5 | 2.4 |
| `two-down --then 15`, of six nodes | 16 | longest delay, s | 2 | 0.23 |
| `zone-down --then 15` | 16 | longest delay, s | 2 | 0.38 |
| `leader-slow` | 8 | p50 before; after, ms | 30 more | 17; 18 |
| six faults of nodes | 8 | p99 during faults; longest delay, ms | 150; 1,000 | 99; 256 |

These two ran three times, on 12 and 10 cores, each with `--shippers 1`.

| fault | level after, s |
| --- | --- |
| `cluster-late 60 --then 45 --warm-up 10 --retain 300`: all nodes are dead for a minute | 12.3; 12.3; 15.0 |
| `hosts-late 60 --then 35`: the only shipper is paused for a minute | 7.6; 8.5; 8.9 |

### Other loads

`./cutwatch soak --warm-up 20 --pairs 0`, with `--transport memory` for all but the fleet. Each ran once, and every answer was right.
The fleet had 32 idle cores. The sixteen runs had 16, and the other shapes 8 and `--seconds 40`, with other runs on the other cores.

| with | cores | target | p50, ms | p99, ms | target |
| --- | --- | --- | --- | --- | --- |
| `--shape quorums` | **1.26** | 1 | 14 | 28 | 50 |
| `--shape brokered` | **1.48** | 1 | 19 | **52** | 50 |
| `--shape queued --lag 20` | **1.69** | 1 | 18 | **58** | 50 |
| `--shape churning` | **1.56** | 1 | 23 | **82** | 50 |
| `--shape buggy` | **1.97** | 1 | 32 | **148** | 50 |
| `--scale 0.1 --runs 16 --seconds 20`: 2.41M messages a second | **4.44** | 3 | 27 | **147** | 50 |
| `--shape fleet --shippers 30 --seconds 30 --retain 60` | **5.6** for the nodes, and 1.0 for the shippers | 3 for the nodes | 58 | **949** | 100 |

The fleet ran with a tenth of its 300 shippers. Its largest node took **1.7** GiB, against a target of 1.5. Traffic was **0.33** in the fleet and **0.23** in `queued`, against 0.2.

[The cost of watches](../docs/cost-of-watches.md) has the figures for each recipe and form of watch.

### Against Hazelcast Jet

Earlier build. [`measuring/experiments/jet`](../measuring/experiments/jet) plays the standard load's lock watch alone. In three runs on 32 idle cores, Jet took 0.60 to 0.69 cores, with a p99 of 22 to 23 ms.
The target is half of Jet's cores. Cutwatch took **1.41, 1.32 and 1.52**, with a p99 of 40 to 51 ms, in separate runs with a warm-up of 30 s, not 40.

### Wide matches, floods and piles

Earlier builds. That of the last row is nearly the present one.

| in `measuring/benchmarks` | what | target | measured |
| --- | --- | --- | --- |
| `wide-cuts` | a cluster's first match of `ALL` over 600 processes, ms | 100 | **308; 350; 391** |
| | the median match once it is warm, ms | 100 | 68; 80; 84 |
| `flood 1000000` | committing a million detections, s | | 32; 25; 35 |
| | a quiet watch's p99 meanwhile, ms | 100 | **109**; 76; **294** |
| `pile 100000000 1`, one run | 100M intervals behind a silent process: the verdict after the end; a node's memory | 10 s; 1.5 GiB | 1 s; 1.0 GiB |
| `pile 50000000 50000000 1` | the verdict with 50M keys, on one node | 10 s | **28 to 31 s** |

### Retention

Earlier build, on 8 cores. `./cutwatch soak --transport memory --seconds 90 --pairs 0`, with and without `--retain 30`.

| what | target | with | without |
| --- | --- | --- | --- |
| cores | 10% more | **1.74**; 1.74; **1.90**: 18, 8 and 16% more | 1.48; 1.61; 1.64 |
| p50 and p99, ms | | 19; 32-40 | 17-18; 27-31 |
