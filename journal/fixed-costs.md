# What costs the same at any rate

**Problem.** At the standard load, all but the checker and the compilers took 0.64 cores. The aim was 0.25, with a median delay of 10 ms. **Both are missed**: about a tenth went.
With 200 hosts the median was 104 ms against an aim of 50, and that had a cause which could be removed.

All figures are from a shared virtual machine at load averages of 20 to 260, mostly on four of its cores. The load is `soak --transport memory --pairs 0 --seed 8`. CPU is from `schedstat`, in
thousandths of a core over all nodes and shippers, for 15 or 20 s from the 40th second or later. Each comparison is one run. Builds in one comparison ran side by side unless it says otherwise.
The same build, beside itself, differed by 8%.

## Where it goes

| part | cores | each time | roofline |
| --- | --- | --- | --- |
| the ledger and HTTP: 20 commits a second | 0.31 | about 12 ms a commit, on 20 threads | 0.7 ms: three syncs |
| the two prompt stores: 100 ticks a second | 0.17 | 0.8 ms a tick, of which the write and its sync are 0.25 | 0.35 ms |
| the third store, and all three stores' files | 0.07 | | |
| the shipper | 0.08 | 0.8 ms a tick | 0.15 ms |

At a tenth of the rate these parts still took 0.42 to 0.50 cores. So the passes over the bytes hardly matter. The profile is flat: only the syncs stand out, and the rest is code that has left every cache before it runs again.
Polls and other timers are about 0.05 of the ledger's row.

## The compilers

Code that runs 20 times a second stays with the first compiler for over an hour, and that code counts calls for the second. Each method's counters lie apart from it, so each inlined method should cost one more miss.

| flags, at a tenth of the load | all but checker and compilers: before, after | compilers: before, after |
| --- | --- | --- |
| only the first compiler, which counts nothing. It [slows the checker](jvm.md) | 439, 363 | 170, 20 |
| only the second | 439, 457 | 170, 1,027 |
| libraries and the server barred from the second, by directives | 495, 464 | 101, 100 |
| no counters in inlined methods | 417, 388 | 67, 58 |
| that, and no rows for types | 469, 431 | 105, 69 |
| **chosen:** that, compiling after 8 calls and not 30, and inlining up to 70 bytes | 469, 416 | 105, 58 |
| the same at half of the load | 436, 401 | 63, 40 |

The checker's threads took 339 and 337 in the last row, and the shipper's 62 and 68. A comparison at the full load was lost to an overloaded machine. The compilers' share is a cost of the first minutes only.

## Less code

| change | before, after | outcome |
| --- | --- | --- |
| appends without every voter's commit; no second parse of a reply; the memory mark written only when it moves | Ratis's and the ledger's threads: 140, 131 and 137, 131 | kept, though within the noise |
| a read that is one whole frame bypasses Netty's decoder | stores: 142, 126 and 132, 129 | dropped |
| [Netty's native epoll](../measuring/experiments/native-sockets/README.md) | stores: 130, 126 | dropped |
| loops in place of streams in the shipper's tick | not timed alone | kept |

**Wrong guess.** Netty's layers were a quarter of the stores' profile, so bypassing them looked worth 0.03 cores. Probably the misses only moved to the next code that touched the same data.

## Many hosts

Past 192 hosts the tick is 40 ms, and hosts took four turns, 10 ms apart, so that their frames would not queue. But a change's causes lie on other hosts, and theirs on others again, so a detection waited for a whole further round.
The turns had won [when a hundred shippers shared two cores](many-hosts.md), where the queue may well have been at the senders. All hosts now tick together.

These rows force the tick to 40 ms on fewer hosts, with the data in memory. The last two ran one after the other.

| hosts; scale | ticks | p50; p99, ms | wait for causes, ms | stores | a shipper |
| --- | --- | --- | --- | --- | --- |
| 20; 0.16 | in turns | 72; 632 | 36 | 167 | 24 |
| 20; 0.16 | together | 45; 2,350 | 1.4 | 143 | 16 |
| 48; 0.3 | in turns | 73; 139 | 40 | 380 | 18 |
| 48; 0.3 | together | 38; 88 | 1.6 | 202 | 15 |

The first two had a warm-up of only 5 s, and shared their cores with each other.

**With 200 hosts there is no clean figure.** In turns, the nodes took 2.2 cores, at a median of 104 ms. Together, two runs fell 6 and 12 s behind at a load average near 200; in the one that was examined, a store's thread
waited for a core 74% of the time and ran for 3%. With the nodes on cores apart from the shippers, a third run kept up on 1.5 to 1.8 cores, but was stopped before it reported its delays.

## Not built

| design | estimate | why not |
| --- | --- | --- |
| The first racer checks pages before they are confirmed. Stores sync every 80 ms, and when a detection waits | saves 0.11 cores, and no delay at the same tick | Detections, verdicts, snapshots and bases must each wait for confirmation, and the store must serve unconfirmed bytes. It is the largest step that is left. It may need no rollback: a live store's pages are confirmed by peers that fetch them |
| A tick of 2 to 4 ms | 3 to 4 ms off the median | A cold tick costs 0.5 ms in the shipper alone, so it adds 0.1 to 0.2 cores there even after the step above |
| Detections go at once to only one follower | saves 0.07 cores | Only where the other has no racer and no subscriber of its own |
| The second racer's store hears of every fourth sync | saves 0.02 cores | It adds 30 ms to the failure of the first |
