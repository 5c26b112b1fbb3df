# Scaling at 0.4.0

What Cutwatch does on separate machines, and how large a cluster a run needs.

**With 10,030 processes and 200 watches, three nodes of 8 cores hold 7.5 to 9M messages a second, and six up to 10.5M.
Twelve hold no more than six.** That misses the goals of 15M on three nodes and 50M on twelve. A thousand hosts get right
answers, but miss the goal for the delay.

## The machines

They were virtual, with 4 GiB for each core. Their network is a tunnel in user space, with a round trip of 1.5 to 5 ms,
which takes up to one core of each machine. Every link of the debugger was TLS.

Their hosts had other tenants. A core's speed can differ twofold between machines, and in the tests of capacity some
machines lost over half of their CPU time to their host. So the same rate can hold in one run and not in the next.

Each row is **one run** of [`soak --cluster --agents`](../docs/soak.md#several-machines) with `--scale 16.67 --pairs 0 --clock-tolerance 500`. CPU is that of nodes and shippers, without the application's rise.
The 200 watches are one `ALL` over every process, eight over 1,180 or more, two over the accounts, and narrow ones.

## What a cluster holds

A run **holds** its rate if every answer is right and the p99 of the delay is under 2 s. The goals of 100 ms on three
nodes and 250 ms on twelve were met in no run.

![Messages a second, and CPU for each message, on 3, 6 and 12 nodes](scaling-at-0.4.0.svg)

These runs had `--transport memory --warm-up 45 --seconds 30`, new JVMs and empty disks. The service had three machines,
with two shippers each. Six nodes had `--spread 3`, and twelve `--spread 6`. Each run with figures found every plant
live, and nothing else. Those marked as behind were stopped after 150 s, before their answers were checked. **Bold**
runs did not hold.

| nodes × cores | messages/s | delay p50; p99, ms | cores | CPU, ns a message | traffic | a node, GiB |
| --- | --- | --- | --- | --- | --- | --- |
| 3 × 8 | 6M | 92; 799 | 11.1 | 1,800 | 0.15 | 3.5 |
| | 7.5M | 99; 722 | 9.2 | 1,200 | 0.14 | 2.8 |
| | 7.5M | 94; 348 | 9.1 | 1,200 | 0.14 | 3.1 |
| | 9M, with a profiler | 1,082; 1,382 | 14.3 | 1,600 | 0.14 | 3.6 |
| | 9M | 322; **2,892** | 12.2 | 1,400 | 0.15 | 3.5 |
| 6 × 8 | 9M | 122; **6,118** | 16.7 | 1,900 | 0.21 | 3.4 |
| | 9M | 97; 290 | 18.2 | 2,000 | 0.21 | 3.0 |
| | 10.5M | 88; 291 | 19.3 | 1,800 | 0.22 | 3.5 |
| | 12M | 218; **2,686** | 22.7 | 1,900 | 0.20 | 4.0 |
| 12 × 8 | 9M | 122; 354 | 34.6 | 3,800 | 0.36 | 2.9 |
| | 12M | 135; **6,626** | 36.0 | 3,000 | 0.33 | 3.3 |
| | 12M | **behind** | | | | |
| | 15M | **behind** | | | | |
| 3 × 2 | 1.5M | 192; 988 | 5.0 | 3,400 | 0.17 | 1.9 |
| | 2M | 442; 1,037 | 4.0 | 2,000 | 0.16 | 2.1 |
| | 2M | 189; 1,015 | 5.1 | 2,600 | 0.16 | 2.2 |
| | 2.5M | 13,426; **15,391** | 5.3 | 2,100 | 0.15 | 2.1 |
| | 2.5M | 233; 845 | 4.8 | 1,900 | 0.15 | 2.4 |
| 6 × 2 | 2M | 149; 566 | 7.7 | 3,800 | 0.31 | 1.6 |
| | 2.5M | 270; **4,873** | 8.3 | 3,300 | 0.26 | 2.1 |
| | 2.5M | 191; 852 | 8.2 | 3,300 | 0.27 | 1.9 |
| | 3M | 218; 1,881 | 8.8 | 2,900 | 0.25 | 2.0 |
| | 3.5M | **behind** | | | | |
| 12 × 2 | 2M | 211; **2,224** | 14.1 | 7,000 | 0.53 | 1.9 |
| | 2.5M | 567; **4,448** | 15.3 | 6,100 | 0.46 | 2.1 |
| | 3M | 391; **11,996** | 15.5 | 5,200 | 0.43 | 2.3 |
| | 3M | 272; **6,940** | 15.1 | 5,000 | 0.44 | 2.1 |
| | 3.5M | 453; **3,831** | 15.7 | 4,500 | 0.40 | 1.8 |
| | 4M | **behind** | | | | |

Twelve small nodes held no rate from 2M up, where the goal is 2.5 times what three hold. Only clusters of three nodes
meet the goal of 0.2 for traffic.

In a checkout, `measuring/scaling` has these rows, the script that draws them, and `take-part.py`, which plays
such a run.

### What stops it

- **On three nodes, matching.** It takes over half of a checking node's CPU, and indexing a quarter.
- **On more, reading.** Every share reads every history, so more nodes divide only the matching.
- **The slowest pair of machines.** A share is late if both of its racers are slow, and that build did not [replace them](../docs/placement.md#racers). More
  shares make such a pair more likely. The median delay then stays low, while the p99 grows.
- **Being far behind.** In a cluster of more than three nodes, a checker that is over about ten seconds behind has to
  ask other nodes for history. That slows it further, and it may not catch up while the load lasts.

[The journal](thousand-machines.md#capacity-against-nodes) has the profiles.

### Losing a node

A racer's machine was destroyed 15 to 38 s into a run of 60 s, at or near its cluster's limit. The cells give delays.
The goal for the longest delay is 1 s.

| nodes × cores | messages/s | before the loss | after it | answers |
| --- | --- | --- | --- | --- |
| 3 × 8 | 7.5M | at most 0.7 s | at most 0.95 s | right |
| 6 × 8 | 10.5M | at most 1.0 s | at most 0.3 s | right |
| 12 × 8 | 9M | **some plants took 14 s** | **163 of 1,202 were still unfound at the end** | not checked |
| 3 × 2 | 2.5M | **18 s** | **47 s, and growing** | not checked |
| 6 × 2 | 3M | **at most 1.9 s** | **its share fell behind, and 116 were unfound** | not checked |
| 12 × 2 | 2M | **at most 5.5 s** | **at most 5.3 s** | right |

So leave room: a share that has lost a racer depends on the speed of one machine.

### 30,000 processes

With `--scale 50`, 600 watches and nine machines for the service, twelve nodes of 8 cores held 6M messages a second. The
p50 was 211 ms and the p99 1,785 ms. That took 36.8 cores and up to 5.6 GiB a node, traffic was 0.51, and the verdicts
took 16 s. Some racers were far behind, so no higher rate was tried.

### With no `--spread`

At 10.5M, twelve nodes of 8 cores [split](../docs/placement.md#splitting) the run into six shares within its first half minute.
But the new shares never caught up, and the p50 was 14 s. Every answer was right. That build fetched their histories one
at a time, and the current one has not been measured at this size. Give `--spread` to a run of this size.

## A thousand hosts

Five hundred machines took part, since no more could be had: six nodes of 8 cores in three zones, one for `soak`, and 493 of one core.
Those had two or three shippers each, 1,000 in all, and ran the 10,030 processes on real sockets (`--per-jvm 40`). Their clocks differed by tens of milliseconds.

| messages/s | what happened | delay p50, p99, ms | longest |
| --- | --- | --- | --- |
| 0.4M | nothing, for 60 s, with one node already lost | **116, 372** | 0.5 s |
| 1.5M | nothing, for 110 s. The median machine was 84% busy | **173, 969** | 1.2 s |
| | then the first racer's machine was destroyed | | 0.5 s at once; 1.5 s in the next minute |
| | then ten hosts were cut off from the nodes for 30 s | 147 | 4 of 393 plants waited for them |
| | they returned | **5,022, 12,161** | 12 s; level after 25 s |

The goal is 50 and 200 ms. All 3,604 plants were found once, with nothing else. A shipper took **0.023 to 0.025** cores, where the goal is 0.02, and at most 106 MiB. The nodes took 9 to 11 cores in all, and up to **8 GiB**.
Traffic at 1.5M was **0.34** of the application's. The verdicts came 3.3 and 3.7 s after the finish.

In a third run, three machines with six hosts were destroyed. Detections went on, and `status` named the cause. Once the hosts were abandoned, the verdicts took 75 s, and had their gaps. That run's detections were not checked against the service's record.

## Sizing a cluster

[Deploying](../docs/deploying.md#sizing) has the rules for any load. For loads like the standard one:

| load | cluster |
| --- | --- |
| 600 processes, 1.5M messages a second | three nodes of 4 cores and 2 GiB |
| up to 10,000 processes and 6M | three nodes of 8 cores and 16 GiB |
| up to 10,000 processes and 9M | six nodes of 8 cores and 16 GiB, with `--spread 3` |
| up to 30,000 processes and under 6M | twelve nodes of 8 cores and 32 GiB, with `--spread 6` |
| more than that | watch fewer or quieter flags, or split the test into runs that do not talk |

While a heap grows, its collections are slower: up to 0.1 s at 1,800 processes. `CUTWATCH_NODE_HEAP` touches all of it in advance.

At scale 1 a checking node's disk grows by 4.3 MB of history and about 2 MB of checker's files a second: some 45 GB in
two hours, unless the run has a [retention](../docs/retention.md).

On sockets, the load generator needs about 11 cores at scale 1, and the network's work comes on top. Here a host's tunnel carried about
300,000 messages a second, and a host of 8 cores with a whole region was full at about 550,000.
