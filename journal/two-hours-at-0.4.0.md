# Two hours of faults at 0.4.0

`measuring/benchmarks/two-hours DIRECTORY 270111` plays the standard load for two hours, and breaks its three nodes in
turn. The load has 600 JVMs on sockets, 1.5M messages a second, 20 watches and a retention of 300 s.

**All 50,002 plants were reported once, live and as the earliest cut, and nothing else was.** Every verdict was right,
0.26 s after the finish.

It is one run, on one virtual machine. The service had 16 cores. The shipper and the nodes had priority on six more,
which they shared with builds and tests, as they did the disk. Each node had a network namespace, and the links were TLS.
Both runs on this page are of a [slightly earlier build](two-hours.md#the-finished-runs-for-040), which took longer to catch up after an outage.

## Delay

A fault's stretch lasts until a minute after its end, or three minutes if all nodes were killed. The typical delay is
the median of the medians of periods of 5 s. The target for the longest delay is 1,000 ms, and **bold** misses it.

| stretch | plants | typical, ms | longest, ms |
| --- | --- | --- | --- |
| no node's fault | 37,170 | 20 | **2,698** as the stopped process came back; otherwise under 1,000 |
| a node killed for 15 s, four times | 2,320 | 20 | 93; 76; **2,689**; 86 |
| cut off for 30 s, three times | 2,100 | 23 | 282 |
| paused for 30 s, three times | 2,064 | 21 | 775 |
| destroyed, and replaced a minute later, three times | 2,752 | 26 | 794 |
| all killed for 60 s, twice | 3,595 | 29 | 87,992; on time again 73 and 79 s after their start |

One watched process was stopped for 15 minutes in the middle. The third kill fell within that time.

## The first hour and the second

CPU and delay leave out the nodes' faults. The target is that no figure grows by over 10%.

| what | first hour | second hour | limit |
| --- | --- | --- | --- |
| cores of the nodes and the shipper | **1.29** | **1.39** | 0.6 |
| typical delay, ms | **21** | **20** | 10 |
| the largest node, resident MiB | **1,574** | **1,584** | 1,536 |
| the shipper, resident MiB | 126 | **134** | 128 |
| a node's disk, GiB: median; most | 3.2; 5.0 | **5.1; 7.9** | |

Memory is sampled; the shipper's true peak was 139 MiB. A node's disk was level at 3.8 GiB until the process was stopped.
Afterwards it stayed at 5 to 6 GiB, of which the checker's files were 2.4 at the end. That build never shrank them.

![Delay, memory, disk, traffic, throughput and CPU over the two hours](two-hours-at-0.4.0.svg)

In the plots, disk is the three nodes' histories. Traffic is only the stamps, and the debugger's CPU is only the shipper's.

## Two hours of a small fleet

This ran beside the other, with no faults, and had priority on four shared cores:

```sh
cutwatch soak --shape fleet --scale 0.1 --shippers 3 --nodes 3 --retain 60 --seconds 7200 --warm-up 20 --pairs 0 --seed 270112 --series run.csv
```

It has 201 processes, 100 watches and 150,000 messages a second in bursts, and it locked 27 million accounts.
All 60,008 plants were found, and nothing else was. The p50 was 18 ms, and the p99 97 ms.

| half hour | first | second | third | fourth |
| --- | --- | --- | --- | --- |
| cores of the nodes and the shippers | 0.87 | 0.78 | 0.76 | 0.80 |
| typical delay, ms | 20 | 18 | 17 | 18 |
| longest delay, ms | 648 | 386 | 169 | 131 |
| the largest node, resident MiB | 1,381 | 1,438 | 1,417 | 1,432 |
| the three nodes' histories, most MiB | 225 | 245 | 229 | 217 |

All of the run's files, with the checkers' and the ledger's, were measured only in the last 52 minutes. They took 1.1 to 1.9 GiB,
and tended to rise. So this run shows flat CPU, memory and history, but not a flat disk.
