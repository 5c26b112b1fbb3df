# The fleet after two minutes, and a node's restart

**Problem.** The fleet's nodes took 3.9 to 4.9 cores against a target of 3, and the standard load through faults 3.7 against 2. Most figures of the fleet were of its first 100 s, before its keys had filled the cache and before a second base.

**Result.** The fleet's racers take a tenth less, and its p99 fell by two fifths, in two runs. Its cores in all did not change beyond the noise. **Both targets are still missed,** and no load of 60 hosts was timed again.

## Where the fleet's time goes

This is one run of `21490f1a`: `soak --shape fleet --retain 60 --shippers 30 --warm-up 50 --seconds 90 --seed 4104`, on eight cores with the service, no TLS, and async-profiler in each node from its start.
Figures are cores of all six nodes, from about the 60th second to the 140th.

| part | cores | of which |
| --- | --- | --- |
| the racers' shards | 1.20 | scratch pages 0.20; scans of histories, as after a burst, 0.14; whether a holder follows the last 0.21 |
| the racers' index, and their other work | 0.68 | encoding 0.32; taking in 0.14 |
| the stores | 0.50 | their one thread 0.35 |
| the collector | 0.26 | A racer has 730 MiB live, so one marking follows another |
| the compilers | 0.17 | |
| the ledger, bases, snapshots, HTTP and the rest | 0.4 | |

## What changed

| change | by itself |
| --- | --- |
| A hash table gets [filters](waiting-keys.md) once it [outgrows its own cache](bugs/key-tables-page-after-90-s.md). Its sections have 8, 16 or 32 pages: the fewest that leave three quarters of the cache free | A replay of the fleet in 190 MiB, which stands for twice its age: the eight shards of new keys fetched 12,000 pages each, and not 39,000. That is one run of each, and the times were within the noise |
| Slabs of scratch pages have 1 MiB, and not 4. With their headers only three fitted a region of 16 MiB, and each of 17 pagers left half of its last one unused | By arithmetic, 25 MiB of heap and up to 50 of gaps. **The collector gained nothing that shows** |
| A new base's first holds are looked through in a loop, and not in streams | That had stopped each racer for 0.16 s at each base. It was not timed afterwards |
| The launcher names the cipher classes in full. With a star, the JVM searched the name of every method whose compiling it weighed | That was 7% of a restarted node's samples in its first 10 s. Three nodes took 31.2 and 32.2 s of CPU to start and check for 10 s, against 37.4 and 33.5. AES reaches its instructions as soon |

All four were then timed together, with `--warm-up 100 --seconds 45`. The two builds ran at the same time, on halves of 32 idle cores, which they swapped. Every answer was right.
A third pair was stopped with no figures, while the machine's host took half of its cores.

| | before | after |
| --- | --- | --- |
| the checkers' threads, cores | 1.97; 1.96 | 1.75; 1.84 |
| the collector | 0.24; 0.22 | 0.23; 0.23 |
| nodes and shippers | 4.32; 3.97 | 4.05; 3.98 |
| p99, ms | 789; 381 | 466; 221 |
| longest delay, ms | 1,109; 680 | 1,001; 566 |
| the largest node, GiB | 1.37; 1.50 | 1.37; 1.37 |

That window has the making and committing of the second base. Making it took 0.3 cores, RocksDB 0.12 to 0.19, and the ledger's own threads about 0.6, against under 0.3 in a window with less of that.

## Two rules that had not been timed

| rule | with it | without | verdict |
| --- | --- | --- | --- |
| A store tells a peer of [500 lengths a second](counters.md#a-node). The fleet with 20 watches, six shippers and 200,000 messages a second, on four cores, one run each in turn. Cores for telling and comparing; for the stores' threads | 0.034; 0.245 | 0.047; 0.269 | It stays, on thin evidence. It saves about a quarter, where three quarters were expected. Why was not traced |
| [Upkeep waits](leading-half.md#what-stands-in-the-way) for a burst to end | | | **Still not timed,** since four cores were overloaded with it. It stays because a survey takes 2 s of the racer's own thread in each minute, and a burst one second in ten |

A first pair for the lengths had both fleets on three crowded cores, and so says nothing. Its stores' threads took 0.15 with the rule and 0.14 without. In a second such pair, both fell far behind.

## Where a failure's time goes

One run of `soak --transport memory --shippers 60 --faults nodes` on eight cores took 3.7 cores, with four faults in 30 s. A restarted racer took 21 s of CPU in its first 10 s, where one that is level takes 5.

| in those 10 s | s of CPU |
| --- | --- |
| the compilers: the first; the second; choosing what to compile | 3.6; 2.2; 1.0 |
| checking, from cold code and with a backlog | 5.5 |
| the ledger, HTTP and the snapshot's transfer | 4.5 |
| the store | 1.9 |
| `main`, of which touching the heap is 0.2 | 1.3 |

The third node steps in, and pays for its checker's compiling too. The shippers' threads take half as much again, since they send to each store and every tick is a round. Their compilers take 0.3 cores, once in a shipper's life.

| tried | outcome |
| --- | --- |
| A shipper compiles after 60 or 200 calls and not 12, or inlines 35 or 20 bytes and not 70. Two shippers of each kind, side by side | Up to a sixth less CPU since their start, but 23 to 26 thousandths of a core through the faults, against 21. What is not compiled is interpreted |
| A node has two compiler threads, and drops more from a long queue | 33.3 and 31.3 s, against the 31.2 and 32.2 above |
| A node compiles after 30 calls; inlines 20 bytes; verifies no bytecode | 28.9; 29.6; 29.4 s, once each. The first two [cost a run with no fault](fixed-costs.md#the-compilers), and the last is deprecated |

## What stands in the way

- **Bases.** The fleet's have a count for each request key, so they take hundreds of megabytes. Every node logs, compresses and compacts each one.
- **A racer's heap** is at the level at which it is marked. It has 190 MiB of scratch pages, 150 of the index's pages and lists, and 80 of the store's recent bytes.
- **Spare cache never changes hands.** The shards of new keys now need less than they took, and the pool's four still fetch about 1,000 pages a second each.
- **Restarts.** Two JVMs that start in each 30 s take about a core by themselves, beside the 1.4 of the load with no fault. No flag takes a tenth off that.
