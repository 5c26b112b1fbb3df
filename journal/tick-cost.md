# What a tick costs

**Problem.** On the standard load the three stores and the shipper took 0.54 to 0.63 cores, which is all that the whole cluster may. At 10,030 processes the tick had to be slowed to 40 ms.
The aim was 0.04 cores for each of the four, and 0.2 for a store at 10,030 processes. **Both are missed**: the cost fell by a quarter. The stores no longer need a slowed tick, but [checkers of large runs](shards.md#small-nodes) still do.

All figures are from virtual machines whose hosts were busy. The same run differs by 30% within minutes, so versions ran in turn or at the same time. Cores are those of the
store's and the shipper's threads, from `schedstat`. "Before" is `82dc4aa`.

## The roofline

A C program slept, and then wrote 48 KiB, which is one tick of the standard load. The ways took turns, 300 times each.

| way | CPU, us | median wait, us |
| --- | --- | --- |
| only the sleep | 41 (81 in another run) | |
| append, `fdatasync` | 398 | 981 |
| open, overwrite, `fdatasync`, close | 305 | 656 |
| **chosen:** overwrite, `fdatasync` | 260 | 638 |
| overwrite with `O_DSYNC` | 269 | 647 |
| overwrite with `O_DIRECT` and `O_DSYNC` | 253 | 619 |

So 100 syncs a second alone take 0.026 cores. A read or write of a socket takes 40 to 100 us with the caches as cold as they are after a sleep. The kernel's part of a prompt store is then
about 0.05, and of the shipper 0.025, whatever the Java code does. The earlier estimate of 0.01 had assumed warm caches.

## The standard load

`soak --transport memory --seconds 25 --warm-up 25 --pairs 0 --seed 7` on 8 cores, three runs each, in turn.

| | before | after | roofline |
| --- | --- | --- | --- |
| each of the two prompt stores | 0.165-0.205 | 0.127-0.153 | 0.06 |
| the third store | 0.075-0.083 | 0.057-0.062 | 0.02 |
| the shipper | 0.118-0.152 | 0.097-0.100 | 0.035 |
| all four | 0.591, 0.538, 0.633 | 0.460, 0.420, 0.439 | 0.18 |
| the stage `sync`, median, ms | 1.8-2.1 | 1.5-1.6 | 0.7 |

What is left is flat. Of three stores' 0.32 cores in a profile, the kernel had 0.12 (half of it syncs), Netty 0.06, the JDK's channels 0.03, transposing 0.04, and no other method of ours over 0.003.
Nearly all of it is code that runs once a tick, and is no longer in any cache when it does.

`DataPathLoad 600 1 3 1500000 25` ran the steps at the same time, so each row compares with the one above it in the same run.

| step | a prompt store | third store | shipper |
| --- | --- | --- | --- |
| before | 0.172-0.174 | 0.086 | 0.151 |
| sync on the store's thread; the log stays open; pages with rows of fixed width; transposing in one pass; one timer for all links; spools scanned in short loops | 0.122-0.126 | 0.056 | 0.104 |
| the third copy every 80 ms; reused buffers; holdings compared without hashing; spools read ahead | 0.111-0.114 (in another run, no gain) | 0.049 (no gain) | 0.109 |

The parts of a step were not timed alone. By the profiles, hand-offs to the log's thread had taken 0.025 of a store, opening the log 0.012, and a record's generated `equals` and `hashCode` 0.006.

## Syncing on the store's thread

It saves two wake-ups a tick, and the peers' word arrives during the sync, which saves a third. The risk is a disk that hangs, and takes the links with it. The others then treat the node as paused.
After a sync of 10 ms, syncs go to a thread for ten times as long, so a slow disk blocks the store's thread for at most a tenth of the time.

## The spools

Each spool costs misses of the cache and the TLB in two pages, which its process keeps taking back. Through five objects and an interface they did not overlap: 0.075 cores, or 1,250 ns a piece.
Bare loops over the mappings took 125 to 185 ns in a test of their own, and take 450 in the shipper. Copying with no loop of loads before it was slower (700 ns), since a copy branches on its length.

## The third copy

It went every 40 ms, to bound the delay while one of the other two stores stalls. It now goes every 80 ms, and at once when a node that checks the run finds a page unconfirmed for a tick.
Without that rule, 80 ms and the second racer's round would together pass the 150 ms that a fault may cost.

## 9,000 histories

`DataPathLoad 9000 3 3 15000000 25 tls`, two runs each, in turn. A limit of 20,000 open files allowed no more probes in one JVM.
The generator fell behind: it made 11M to 12.5M messages a second, which were 24 to 28 MB of history. The soak at this scale makes 43 MB, so what follows the bytes will be 1.6 times as much there.

| | before: tick of 40 ms | after: 10 ms |
| --- | --- | --- |
| a prompt store | 0.44-0.49 | 0.52 |
| the third store | 0.37-0.40 | 0.39 |
| three shippers | 0.50-0.60 | 0.99-1.06 (0.83-1.14 in three more runs) |
| age of a page's oldest byte when it is confirmed, p50 and p99 | 53 and 77 ms | 17 and 38 ms |

The shippers pay for the shorter tick, nearly all in misses on the spools. Four times the pieces cost the stores little more, so the tick no longer follows the spools. Half of a store is now by the byte: 0.09 in the kernel's writes, mostly to fresh pages, 0.11 in transposing, 0.04 in TLS.

## Ten hosts on their own machines

The standard load in memory, with TLS. Nodes had 4 cores, and hosts 2. Totals include changes to the checker and the ledger.

| | runs | prompt stores | third store | a shipper | all | p50, p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| before | 2 | 0.24-0.60 | 0.30-0.38 | 0.06-0.09 | 4.2, 3.7 | 41, 78; 45, 112 |
| **chosen:** 10 ms | 3 | 0.30-0.41 | 0.09-0.16 | 0.06-0.10 | 3.2, 3.3, 3.2 | 31, 63; 38, 121; 33, 91 |
| 20 ms | 2 | 0.23-0.24 (one run) | 0.11 | 0.045-0.06 | 2.7, 3.2 | 44, 98; 46, 100 |

The machines' clocks differed by 5 to 40 ms, so hosts did not tick together. A store now tells each shipper its lag. A trace then showed a tick's frames within 2 to 4 ms of each other, and at a tick of 20 ms the stores went from 0.34 to 0.24 cores. At 10 ms nothing showed (0.34-0.38 without, 0.30-0.41 with). A small shipper gained nothing at the same tick: it is 700 us of cold code and system calls.

## What did not help, or was not built

| option | result |
| --- | --- |
| merging a batch's pages by history, so as to write in long runs | 64-136 ns a piece, against 101-209 in one test; no gain in the store. Loading the pages first and copying once for each history: 61-123. Memory itself is that slow here, so the plain loop stays |
| `O_DSYNC`, `O_DIRECT` for the log | see the roofline |
| `O_DIRECT` for segments | would save the copy to fresh pages, but a checker that catches up would read from the disk. Not built |
| the log as the only copy, transposed when read | a log that grows syncs more dearly than the second copy costs. Not built |
| a sync only when a detection waits for it | the standard load has a detection in every third tick, and a checker could act on bytes that are then lost. Not built |
| plain NIO and `SSLEngine` in place of Netty | might save 0.07 cores in all, for TLS plumbing of our own. Not built |
| telling the trailing racer's node only every third tick | might save 0.02, but that node is the one that must notice when the first stalls. Not built |
| each host sends to one store, which forwards | halves a shipper's writes, but puts a pause into that store's failure. Not built |
| the optimising compiler for Netty, the channels, the store and the shipper after 1,000 calls, not 100,000 | a minute into a soak the four took 0.32-0.33 cores against 0.37-0.40, but the compilers 0.05 more, and the shipper 9 MiB more. A long run gets there by itself in a quarter of an hour, so the launcher is unchanged |

## Shippers and stores alone

[`DataPathLoad`](../measuring/experiments/data-path/README.md) runs shippers and stores alone, on one machine of 8 cores, with the launcher's JVM flags.

| arguments | what | result |
| --- | --- | --- |
| `600 1 3 1500000 25` | the standard load's histories | two stores 0.13 cores each, the third 0.06, the shipper 0.11 |
| `9000 3 3 15000000 25 tls` | three large hosts. The generator reached 11M messages a second | two stores 0.52 each, the third 0.39, each shipper 0.34. Bytes are confirmed within 17 ms at the median, and 38 at p99 |
| `2000 1 3 1000000 15`, in release 0.1.0 | one shipper with 2,000 spools | 121 MiB resident, of the 128 allowed |
