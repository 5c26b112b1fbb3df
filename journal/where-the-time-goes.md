# Where the time goes

## The question

At the fleet's full size, on separate machines, are the nodes busy, waiting, or held up by a few? One machine of 32 cores
cannot say: the debugger alone takes 20 cores or more, and loopback has no round trip.

The smallest cluster that answers it has the six nodes of 4 cores that the target names, and four machines of 8 cores
for the service and its 300 shippers.

## The method

The machines were virtual, with a round trip of 2 ms through tunnels that run on their own cores. Links had TLS. The nodes
had no zones. The service ran in memory. Each run is [`soak --profile`](../docs/soak.md#where-the-time-goes), through
`measuring/scaling/take-part.py --profile`, with `--pairs 0 --clock-tolerance 500` and:

| load | options |
| --- | --- |
| the fleet, 75 shippers a machine | `--shape fleet --retain 60 --warm-up 40 --seconds 70` |
| standard, 15 shippers a machine, three nodes | `--transport memory --warm-up 45 --seconds 50` |

The job never ends, so it has no phases that machines finish. Its phases are the stages of each detection, and its time
is the cores that it takes and its delay.

### The limit

| part | floor | standard, in cores | the fleet, in cores |
| --- | --- | --- | --- |
| shippers: 20 ticks a second on each host | 0.18 ms a tick, with one write through TLS | 0.21 | 1.08 |
| stores: each host's frame, syncs included | 69 µs with 60 hosts, 27 µs with 300 | 0.08 | 0.16 |
| two racers: read, match and prove | 63 ns a message, and twice that in the fleet | 0.19 | 0.38 |
| commits | 0.7 ms each | 0.02 | 0.03 |
| **all** | | **0.5** | **1.7** |

The floors are those of throwaway prototypes that do only that part, so the limits are estimates. The least p99 at that
tick is 60 ms: the tick, a sync and a commit.

## Before the redesign: 0.5.0

| load | cores: nodes + shippers | times the limit | delay in ms at 50, 90, 99 and 100% | answers |
| --- | --- | --- | --- | --- |
| standard | 2.1 + 2.4 | 9 | 56, 103, 163, 244 | all right |
| the fleet, seed 4102 | 23 to 30 in all, in three periods of 5 s | 14 to 18 | 19 of 1,460 plants came in the measured time, about a minute late | unchecked: no verdicts when it was stopped, 480 s after its start |
| the fleet, seed 4103 | 10.6 + 10.1 | 12 | 4 of 1,447 came, 98 s late | unchecked: stopped after 200 s |
| the fleet, seed 4104 | 10.2 + 9.5 | 12 | 14,717; 42,770; 46,006; 47,363, and 74 had not come 30 s after the measured time | unchecked: stopped after 200 s |

The first fleet run left no profile, because `soak` wrote it only after the verdicts. It is now written before the finish.

### A detection's stages, in ms at 50, 90, 99 and 100%

The wire and the delivery are left out, since the machines' clocks differ by as much.

| load | spool | sync | causes | search | commit |
| --- | --- | --- | --- | --- | --- |
| standard | 10, 19, 21, 34 | 6, 16, 38, 60 | 3, 25, 71, 104 | 6, 20, 49, 87 | 15, 37, 65, 110 |
| the fleet, seed 4104 | 23, 37, 43, 44 | 7, 17, 36, 46 | 48, 596, 1,115, 1,446 | 10, 34, 69, 84 | 52, 101, 172, 977 |

The fleet's stages add up to far less than its delay, so they are of the few detections that came early. Seed 4103 had no
timings at all. **The stages say nothing of a checker that is far behind.**

### The nodes' machines, in cores of their four

| load | computing | in the kernel, tunnels included | waiting for a disk | stolen by the host | idle | the node's threads that waited for a core | its wake-ups a second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| standard | 0.3 to 0.7 | 0.3 to 0.6 | 0.03 | 0.1 to 1.4 | 1.3 to 3.0 | 0.2 to 1.1 | 1,000 to 3,400 |
| the fleet, seed 4103 | 0.8 to 1.8 | 0.8 to 1.0 | 0.03 | 0.2 to 1.5 | 0.6 to 1.1 | 1.4 to 3.5 | 5,100 to 10,500 |
| the fleet, seed 4104 | 1.0 to 1.6 | 0.9 to 1.0 | 0.04 | 0.1 to 1.5 | 0.4 to 1.4 | 1.5 to 4.9 | 6,000 to 9,200 |

### The CPU, in ns a message

Parts under 1% are in the rest, so each row is a lower bound.

| part | standard | the fleet, seed 4103 | seed 4104 |
| --- | --- | --- | --- |
| the store's thread: the kernel | 162 | 718 | 694 |
| the store's thread: Netty and TLS | 165 | 548 | 520 |
| the store's thread: our own code | 83 | 614 | 714 |
| the store's disk threads | 58 | 97 | 195 |
| checkers: the index, with decoding and reading from stores | 245 | 1,688 | 1,326 |
| checkers: matching, searches and scratch | 107 | 237 | 605 |
| checkers: the kernel | 49 | 523 | 401 |
| GC | | 1,168 | 640 |
| JIT | 151 | 143 | 302 |
| the ledger, HTTP and the rest | 386 | 1,343 | 1,427 |
| **the nodes** | **1,406** | **7,080** | **6,823** |
| **the shippers**, of which their one thread has over nine tenths | **1,576** | **6,704** | **6,312** |

### Where the checkers' threads waited, in threads of the worst node

| for | seed 4103 | seed 4104 |
| --- | --- | --- |
| the store's thread, to read history (`StoreServer.await`) | 1.84 | 0.87 |
| a core | 1.46 | 1.52 |
| the step's slowest task (`Batch.await`) | 0.51 | 0.38 |
| the block cache's locks | 0.29 | |
| their disk | | 0.09 |
| and the store's thread itself waited for a core | 0.92 | 1.18 |

### What it says

1. **The shippers are busy, and with ticks.** Each takes 0.03 to 0.04 cores, whether it ships 25,000 messages a second or
   5,000. They are half of all CPU. So give each less to do.
2. **So are the stores.** In the fleet their thread takes 1,900 ns a message, against 410 for the same messages from a
   fifth of the hosts.
3. **A checker that falls behind gets dearer, and so stays behind.** Its index costs five to seven times as much, since it
   reads history by history. GC then takes as much as matching, or more.
4. **It also waits, with cores idle.** Each of those reads goes through the store's one thread, which 300 hosts keep busy and
   which queues for a core. So change how they coordinate: a backlog must be read as whole pages, and not on that thread.
5. **The last ones** lost over a core to their host: three nodes in one run, and two in the other. The nodes that lost
   little had only 0.9 to 1.4 cores idle, so moving work to them would not have been enough. The standard load's p99 of
   163 ms had two such nodes of three.

No machine waited for its disk to speak of.

## After the first steps

The question is the same, now that the path of pages, the index and the nodes' upkeep have changed: does the fleet still
collapse on nodes of 4 cores, and what is now the largest part? It takes the same cluster.

This is **one run**, of `31e63547` with seed 4103. Some machines had older processors than before, and the hosts stole less, so the two
tables do not compare exactly. The standard load and a second seed were lost to a mistake in the script that started the machines: three
that had no part in the first run joined it.

| the fleet | cores: nodes + shippers | times the limit | traffic | delay in ms at 50, 90, 99 and 100% | answers |
| --- | --- | --- | --- | --- | --- |
| 0.5.0, the better run | 10.2 + 9.5 | 12 | 0.3 to 0.5, in three periods | 14,717; 42,770; 46,006; 47,363, and 74 had not come | unchecked |
| now | 5.4 + 3.3 | 5 | 0.2 to 0.4, and 0.9 in the last period | 17,354; 43,119; 48,156; 48,942, and 254 had not come | unchecked: stopped after 240 s |

| machines, in cores of their four | computing | in the kernel | stolen | idle | the node's threads that waited for a core |
| --- | --- | --- | --- | --- | --- |
| the two racers | 1.5 and 1.8 | 0.8 | 0.0 and 0.1 | 1.7 and 1.2 | 0.8 and 1.3 |
| the four others | 0.3 to 0.4 | 0.4 to 0.5 | under 0.1 | 3.1 to 3.3 | under 0.1 |

| part, in ns a message | 0.5.0, seed 4104 | now |
| --- | --- | --- |
| the store's thread, with the kernel and TLS | 1,928 | 711 |
| the store's disk threads | 195 | 139 |
| checkers: the index | 1,326 | 617 |
| checkers: matching, searches and scratch | 605 | 570 |
| checkers: the kernel | 401 | 283 |
| GC | 640 | 189 |
| JIT | 302 | 189 |
| the ledger, HTTP and the rest | 1,427 | 918 |
| **the nodes** | **6,823** | **3,617** |
| **the shippers** | **6,312** | **2,217** |

### What it says

1. **The fleet takes less than half the CPU, and is as late as before.** The delay was 0.2 s for the first plant, 14 s after 15 s, and 20 s after
   a minute. In the last 10 s almost no plant came, and the traffic rose to 0.9. That is when the retention first trims. The cause was not traced.
2. **The stores are no longer the limit.** A node that only stores takes 0.4 cores. The checkers' waits for its thread fell from 0.9 threads to 0.5.
3. **Two machines are behind while four are idle.** Each racer takes about 2 cores and leaves 1.2 to 1.7 idle, and the other four leave 13 idle between them. No
   third checker came, and the run was not split. So this is now the tail, and the cure is to spread the work or move it.
4. **A racer that is behind still waits:** 0.5 threads for the store, 0.2 for a step's slowest task, and 0.1 for its disk. Its index is still its largest part.
   Reading a backlog as whole pages, and taking the barriers away, are next.
5. **A shipper takes 0.011 cores, or 0.55 ms a tick,** which is three times the floor. All 75 of a machine tick together, so they queue for its cores. Real hosts would not.

The stores' logs also had dozens of warnings while the shippers connected, and a few later: `Insufficient buffer remaining for AEAD cipher fragment (2)`. Two bytes are an
alert in the clear, so a shipper may be giving up a slow handshake. That was not traced.

## With one way of reading

A host now [sends one frame to one store](relay.md), a checker that is behind [reads as a live one does](one-way-in.md), and the next pass is
[encoded beside the shards](no-barrier.md). Does the fleet still fall behind on nodes of 4 cores, with TLS and a real round trip, and does it get through its first trim?
It takes the same cluster. The first run raised a second question: does it hold from its start, and in more than one run? One of the next three raised a third: why was it 26 s behind?

Each row is one run of 80 s after 40. The last had 60 s, and a recording of the nodes' stacks in place of `--profile`. They took three clusters, whose processors differed.
**Every run reached its verdicts, and every answer was right.**

| build | seed | cores: nodes + shippers | times the limit | nodes over 1.5 cores | traffic | largest node, GiB | delay in ms at 50, 99 and 100% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `cc3b9cf6` | 4103 | 8.9 + 3.1 | 7 | 4 | 0.32 | 2.0 | 775; 10,291; 11,194 |
| `92215649` | 4103 | 6.9 + 2.7 | 6 | 3 | 0.24 | 1.8 | 192; 1,444; 1,972 |
| the same | 4104 | 8.4 + 2.8 | 7 | 3 | 0.34 | 1.8 | 10,422; 25,660; 26,076 |
| the same | 4105 | 7.8 + 3.4 | 7 | 3 | 0.30 | 2.1 | 1,347; 5,241; 5,824 |
| the same | 4104 again | 5.7 + 2.3 | 5 | 2 | 0.23 | 1.4 | 143; 1,524; 1,774 |

These are the three profiled runs of `92215649`. Parts under 1% are in the rest.

| a detection's stages, in ms at 50, 90, 99 and 100% | spool | sync | causes | search | commit |
| --- | --- | --- | --- | --- | --- |
| 4103 | 25, 46, 52, 514 | 12, 23, 44, 66 | 80, 617, 1,335, 1,876 | 27, 64, 110, 142 | 22, 56, 121, 380 |
| 4104, of the detections that were not far behind | 24, 44, 67, 906 | 11, 23, 42, 65 | 425, 1,357, 1,888, 1,929 | 22, 46, 86, 126 | 18, 37, 59, 80 |
| 4105, likewise | 25, 49, 917, 1,368 | 18, 36, 81, 165 | 530, 1,459, 1,888, 1,967 | 32, 78, 167, 266 | 40, 105, 249, 342 |

| machines, in cores of their four | computing | in the kernel | waiting for a disk | stolen | idle | the node's threads that waited for a core |
| --- | --- | --- | --- | --- | --- | --- |
| the three busiest of each run | 1.0 to 2.3 | 0.5 to 0.9 | under 0.1 | 0 to 1.4 | 0.7 to 1.9 | 0.5 to 2.4 |
| the three others | 0.3 to 0.7 | 0.4 to 0.6 | under 0.2 | 0.1 to 2.4 | 0.5 to 3.1 | 0.1 to 1.2 |

| part, in ns a message | 4103 | 4104 | 4105 |
| --- | --- | --- | --- |
| the store's thread, with the kernel and TLS | 653 | 703 | 865 |
| the store's disk threads | 122 | 59 | 149 |
| checkers: the index, with decoding | 1,175 | 824 | 883 |
| checkers: matching, searches and scratch | 735 | 1,520 | 603 |
| checkers: the kernel | 379 | 399 | 326 |
| GC | 329 | 445 | 370 |
| JIT | 139 | 231 | 312 |
| the ledger, HTTP and the rest | 1,087 | 1,445 | 1,690 |
| **the nodes** | **4,618** | **5,624** | **5,196** |
| **the shippers** | **1,783** | **1,866** | **2,248** |

### What it says

1. **The collapse is gone, and the targets are far off.** Each run ended with a median under a second, even the one that was 26 s behind. The nodes take more than before, since they now check all of the load.
2. **The racers are busy, and no longer wait.** A checker's thread waits under 0.1 of its time for the store, and as little for a step's slowest task. Its threads wait for a core instead. So removing further barriers
   would gain little here: give each less to do.
3. **The tail is the bursts.** In the last run a racer took 1.4 to 1.8 cores more than a node that only stores, which is 950 to 1,200 ns a message. With three cores for that, it takes in about 3M messages a second, and a burst brings 7.5M. That alone gives the p99 of 1.5 s.
   Either a message must cost under half as much, or the nodes that idle must share the burst.
4. **The profile is flat.** In the last run, shards were 53% of the first racer's samples, encoding 18% and taking pages in 7%. No method of matching had a tenth by itself.
5. **The last ones.** The hosts stole up to 1.4 cores from a checking machine with seed 4105, whose delay was the second worst.
6. **The run that was 26 s behind is not explained.** It found no plant for its first minute, and matching took over twice its usual time, a sixth of it in the code that reads conditions and matches names.
   Neither a second run of that seed nor three replays of it showed that.
7. **"The ledger, HTTP and the rest" is mostly the rest:** all rows under 1%, the checker's and the recorder's among them. [By thread](counters.md#where-it-goes), the ledger and HTTP take about 250 ns on one machine.

**A wrong guess.** A pool forgets which of its watches admit each process whenever one joins, and works that out by matching names. But no watch joins in the fleet, and it took under 1% of each replay. The change was not kept.

### The standard load

`soak --transport memory --shippers 60 --pairs 0 --seed 9127`, on 32 idle cores with no TLS. The builds took turns, three times, and every answer was right.

| | `2463798b` | `92215649` |
| --- | --- | --- |
| 20 s after 30: cores | 1.68; 1.59; 1.68 | 1.58; 1.69; 1.71 |
| of which the shippers | 0.53; 0.53; 0.52 | 0.46; 0.50; 0.48 |
| p99, ms | 81; 79; 82 | 79; 79; 79 |
| with `--faults nodes`, 40 s after 20: cores | 3.76; 3.63; 4.41 | 3.51; 3.28; 3.78 |
| p99, ms | 136; 143; 125 | 159; 225; 157 |
| longest delay, ms | 333; 260; 284 | 412; 388; 334 |

So these changes gained this load nothing but a tenth of the shippers' CPU. Through faults its delay is longer, though within the target of 250 ms.

## With leading halves

Each racer now [leads half](leading-half.md) of the shards, a key has [one row](one-row.md), and a shipper's tick is [cheaper](counters.md). What do those gain the fleet together?

Four clusters like the first ran side by side, in three zones. Each ran both builds in turn, with one seed, and `--retain 60 --warm-up 60 --seconds 60`. They had no profile, since [starting one stalls the nodes](failures-at-the-peak.md#a-stall-of-all-nodes).

**A fault of the method.** All earlier runs on separate machines had `--clock-tolerance 500`. A match of the fleet's leases waits for the tolerance, so no p99 there could be under about 0.6 s. These runs had their clocks set first, and the default of 10 ms.

| cluster | build | cores: nodes + shippers | times the limit | traffic | largest node, GiB | delay in ms at 50, 90, 99 and 100% | answers |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `6e6a21eb` | 4.9 + 2.2 | 4.2 | 0.25 | 1.5 | 88; 230; 1,137; 1,579 | right |
| | `cecf1d87` | | | | | **collapsed** | unchecked |
| 2 | `cecf1d87` | 5.3 + 2.7 | 4.7 | 0.28 | 1.5 | 95; 315; 663; 890 | right |
| | `6e6a21eb` | | | | | **collapsed** | unchecked |
| 3 | `6e6a21eb` | 3.9 + 2.2 | 3.5 | 0.22 | 1.7 | 87; 164; 395; 649 | right |
| | `cecf1d87` | 5.3 + 2.9 | 4.8 | 0.26 | 1.4 | 102; 520; 1,101; 1,446 | right |
| 4 | `cecf1d87` | 4.5 + 2.8 | 4.3 | 0.24 | 2.1 | 98; 376; 1,109; 1,311 | right |
| | `6e6a21eb` | 4.8 + 2.1 | 4.1 | 0.25 | 1.5 | 98; 423; 1,151; 1,636 | right |

| stage, in ms at 50 and 99% | spool | sync | causes | search | commit |
| --- | --- | --- | --- | --- | --- |
| `cecf1d87` | 23-26; 50-52 | 6-14; 24-31 | 24-32; 584-1,023 | 16-22; 57-95 | 5-11; 50-126 |
| `6e6a21eb` | 25-26; 50-51 | 6-13; 23-45 | 15-29; 320-1,082 | 9-14; 47-130 | 10-14; 55-137 |

### What it says

1. **The shippers take a fifth less, in every run.** The nodes' cores and the p99 have ranges that overlap, so these runs show no gain there. [One idle machine](leading-half.md#live) did.
2. **The tail is still the bursts,** as a wait for the checker. A racer takes 1.0 to 1.4 cores more than a node that only stores, or 700 to 900 ns a message.
3. **Two runs collapsed with no fault,** one of each build, within a minute of each other. All their nodes went from a sixth of their cores to over half, and none could reach a majority until the run was given up minutes later.
   The clocks had been set six minutes before, so they may have drifted into a breach, which all 300 hosts then report to the ledger. [A drift made on purpose](bugs/breach-of-many-hosts-stops-the-ledger.md) did the same, and that is mended.

## 0.6.0 on one machine

This is **one run** of `200fd2085`: `soak --transport memory --shippers 60 --pairs 0 --warm-up 30 --seconds 20 --profile`, on 24 of 32 cores, with no TLS. Another load had the other eight, and the host stole 0.5 cores.
It took 1.96 cores, with the recorder. Three runs alone and without it took 1.30 to 1.47, which is 2.6 to 2.9 times [the limit](#the-limit), at a p99 of 73 to 76 ms. Every answer was right.

| stage, in ms at 50, 90, 99 and 100% | spool | wire | sync | causes | search | commit | all |
| --- | --- | --- | --- | --- | --- | --- | --- |
| | 30, 47, 50, 51 | 4, 5, 8, 21 | 4, 9, 15, 22 | 3, 9, 53, 99 | 7, 13, 38, 99 | 7, 14, 41, 89 | 54, 80, 150, 203 |

| part, in cores | computing | in the kernel | wake-ups a second |
| --- | --- | --- | --- |
| the two racers | 0.55 each | 0.09 and 0.10 | 1,709 and 1,889 |
| the third node | 0.17 | 0.07 | 1,122 |
| the 60 shippers | 0.28 | 0.11 | 1,698 |

| threads | cores | its floor |
| --- | --- | --- |
| checkers and their pool, of which the index has 0.40 | 0.69 | 0.19 |
| shippers | 0.39 | 0.21 |
| the ledger, with Ratis | 0.33 | 0.02 |
| stores | 0.23 | 0.08 |
| the optimising compiler; HTTP | 0.08; 0.04 | |

The shippers are within twice their floor. The checkers' index is the largest part, and the ledger the farthest from its floor. Half of the median delay is the wait for a tick, and the tail is the wait for causes, the search and the commit.

The first version, `96b6c8e`, [took](release-figures.md#the-manual-of-040) 7.0 to 8.0 cores on sockets for 250,000 messages a second from one host, at a p99 of 415 to 846 ms. That is about 30,000 ns a message, against 870 to 980 now. It was not run again, and has no profile.

## The fleet on the release

Three clusters like the first each ran `200fd208` and then 0.5.0, with chrony and the default tolerance. [The manual](../docs/scaling.md#the-fleet) has the totals. The release took 7.2 to 7.8 cores, or 4.2 to 4.6 times the limit of 1.7.
0.5.0 took 24 to 30, and was stopped after 260 s with no plant found in its measured minute.

| stage, in ms at 50 and 99% | spool | sync | causes | search | commit |
| --- | --- | --- | --- | --- | --- |
| seed 6490 | 25; 54 | 9; 31 | 25; 1,366 | 13; 194 | 14; 120 |
| 6500 | 25; 55 | 11; 36 | 60; 1,805 | 15; 116 | 18; 122 |
| 6510 | 25; 236 | 10; 43 | 113; 1,711 | 16; 326 | 34; 274 |

| machines, in % of their cores, over 50 s | computing | in the kernel | stolen | idle | the node's cores |
| --- | --- | --- | --- | --- | --- |
| the six racers | 35 to 48 | 12 to 19 | 2 to 19 | 23 to 47 | 1.5 to 2.1 |
| the other nodes | 5 to 10 | 11 to 19 | 2 to 43 | 36 to 80 | 0.3 to 0.7 |
| the service's machines | 9 to 19 | 10 to 17 | 6 to 65 | 14 to 72 | |

**The tail is the wait for causes, behind each burst.** A racer takes 1.2 to 1.7 cores more than a node that only stores, or 800 to 1,100 ns a message. A burst of 7.5M would need six to eight cores, and it has about three.
Four nodes idle meanwhile, since sharing a burst would have each of them read all history. The p99 is worse than in the last table, but the machines differ and the builds did not run in turn.
