# Two hours of faults, by earlier releases

The standard load on [separate machines](scaling-at-0.4.0.md#the-machines): 600 JVMs on eleven hosts, 1.5M messages a second, 20 watches,
and three nodes with default settings. Each machine had 4 cores, and every link of the debugger was TLS. It is one run, at `82dc4aa`:

```sh
cutwatch soak --cluster ... --agents ... --seconds 7200 --warm-up 20 --pause 900 --retain 300 --pairs 0 --seed 270614 --series run.csv
```

**All 50,002 plants were reported once, live and as the earliest cut, and nothing else was.** The last was a split brain two seconds
before the end, which two watches reported within 47 ms. The other 17 ended `never-held`, 0.15 s after the finish.
**It missed most targets for delay, CPU and memory.** Later commits address [several of the causes](#what-has-changed-since). One of them has run for two hours [on one machine](#on-one-machine).

## Delay

A fault's stretch lasts until a minute after its end. The first racer is the node whose detections are normally the ones committed.

| stretch | plants | p50, ms | p99 | longest | target |
| --- | --- | --- | --- | --- | --- |
| no fault | 38,064 | 45 | 234 | 963 | p50 20, p99 50: **missed** |
| all nodes killed for 60 s; live again 65 s after their start | 957 | 39,561 | 76,706 | 77,065 | |
| the first racer cut off for 30 s | 659 | 91 | 475 | 661 | p99 150: **missed**; longest 1,000: met |
| the second racer's machine replaced, since it was slow | 980 | 54 | 205 | 474 | p99 **missed**; longest met |
| the first racer killed for 15 s | 558 | 85 | 136 | 168 | both met |
| a watched process paused for 15 minutes | 7,019 | 46 | 814 | 1,721 | as with no fault: **missed** |
| the first racer destroyed, and replaced 103 s later | 1,198 | 91 | 233 | 355 | p99 **missed**; longest met |
| its replacement without power for 15 s | 567 | 85 | 1,852 | 2,080 | both **missed** |

The machines were shared. The application kept its hosts 70 to 80% busy, and until minute 12 the second racer lost about half of its CPU time to other tenants.

## The first hour and the second

Delay and CPU leave out the faults. CPU is that of nodes and shippers.

| what | first hour | second hour | target |
| --- | --- | --- | --- |
| cores | 3.9 | 3.5 | within 10%: no rise. 1.2: **missed** |
| delay p50, ms | 48 | 42 | within 10%: no rise |
| delay p99, ms | 215 | 248 | within 10%: **missed** |
| the same, in the seconds when `soak` was not scoring | 205 | 121 | |
| the largest node, resident MiB | 1,600 | 1,633 | within 10%: met. 1,536: **missed** |
| the largest shipper, resident MiB | 135 | 138 | within 10%: met. 128: **missed** |
| traffic | 0.135 | 0.137 | 0.2: met, though up to 0.49 in single periods of 5 s |

The fall in cost is no gain: two nodes changed machines, and the first quarter of an hour was the slowest. Without that, the first hour's p99 was 121 ms.

History took 2.9 bytes a message for each copy (target 6), and a stamp 16 (target 16). A node's histories came to 2.4 GiB at most, and to 5.3 after the pause.
Its checker's files took up to 0.8 GiB, or 2.6 after the pause, and its ledger 1.0.

![Delay, memory, disk, traffic, throughput and CPU over the two hours](two-hours-82dc4aa.svg)

Disk is the histories of all three nodes, and is missing where the status was slow. Plants stop at 95% of the run, but for the split brain.

## What has changed since

| seen in this run | cause at `82dc4aa` | today |
| --- | --- | --- |
| stalls of 1 to 2 s in the pause, and probably that of the power cut | asking a checker what history it still needs stopped it for about 1 s | it answers in slices, between its steps |
| 2 to 4 more cores at each base, and a heap that grew | a second checker caught up from the base, beside the first | the checker frees old state in place |
| p50 doubled while the first racer was away | the second went on trailing | it stops trailing |
| shippers passed 128 MiB after the outage | the catch-up filled a window of 16 MiB, and the heap grew | the window is 8 MiB |
| p99 rose with age | `soak` held up its own subscriber, by 0.36 s of every 5 late in the run | it scores each report as it comes |

[The journal](two-hours.md) has the evidence, and the runs of the previous engine.

## On one machine

One run of `9ef97798`, on sockets: 600 JVMs on ten cores, which they filled, and the shipper and three nodes on four or five more. Each node had a network namespace of its own, and the links were TLS.
Builds and tests overloaded the machine's other cores, and shared its disk. A script broke the nodes in turn, with signals and nftables.

```sh
cutwatch soak --cluster ... --seconds 7200 --warm-up 20 --pause 900 --retain 300 --pairs 0 --seed 270107 --series run.csv
```

**All 50,002 plants were reported once and as the earliest cut, nothing else was, and every verdict was right,** 0.2 s after the finish. It **missed** the targets for delay and memory.
The largest node reached 1,765 MiB, and the shipper 151. Later commits make both smaller, and have not run for two hours.

| stretch, until a minute after a fault's end | plants | p50, ms | p99 | longest | over 1 s |
| --- | --- | --- | --- | --- | --- |
| the first 130 s, in which the shipper and the subscriber were starved among the service's JVMs | 950 | 2,266 | 26,623 | 26,749 | 565 |
| no fault | 30,791 | 22 | 153 | 1,304 | 31 |
| a watched process paused for 15 minutes, outside the nodes' faults | 5,786 | 20 | 120 | 759 | 0 |
| a node killed for 15 s, four times | 2,237 | 26 | 1,467 | 2,028 | 41 |
| cut off for 30 s, three times | 1,994 | 23 | 131 | 2,002 | 6 |
| paused for 30 s, three times | 1,991 | 20 | 1,037 | 1,504 | 20 |
| destroyed, and replaced a minute later, three times | 2,704 | 32 | 305 | 1,731 | 11 |
| all killed for 60 s, twice, and three minutes more; on time again 112 and 147 s after their start | 3,549 | 31,092 | 101,806 | 103,757 | 2,523 |

[An earlier run](two-hours.md#in-memory-with-427-faults) had a stall of 19 s, whose cause is not known.
