# A bare tick, as long as the delay allows

**Problem.** Hosts cost more than messages. The standard load took 1.3 cores on one host and over 3 on 60, and the fleet's 300 shippers took 9. The aims were 0.9 cores in all on 60 hosts, and 2 for the fleet's shippers,
at a p99 of 100 ms. **Both are missed,** the second narrowly.

## The tick comes from a budget

The stores used to choose the tick, from 10 to 80 ms, by their hosts and spools. But nobody who runs a soak notices a delay under 100 ms, and the p99 is about the tick plus 35 ms. So the tick is now half of a budget that the shipper is given.

Three things had been counted in ticks, and would have become five times slower:

| what | now |
| --- | --- |
| acknowledgements, and so the patience with a silent store | go by the number of hosts, and are as often as before |
| requests, and the steps of a finish | the shipper looks every 10 ms while one is open, and cuts no more pages for that |
| a backlog, at eight pages a call | it does not wait for the tick |

A store also guessed from the bytes that it had got when a shipper needed an early acknowledgement. The shipper now asks for one.

**Wrong guesses.** `OneBadNodeTest` then failed for two seeds with tiny windows. The first guess was that the slower of two stores must lag the middle one of three, but a network with no jitter failed too. The second was that peers
confirmed too rarely, but telling them at every sync did not end the stalls. A trace showed a store that stopped reading until its next tick, in worlds whose log holds 256 and 1,024 bytes. With a log of the real size, both seeds pass with no allowance. A second reader refused that change of the workload, so all 45 seeds are held to the limit as they are drawn, and those two are an open bug.

## What a tick did

In a profile of shippers on [plain channels](plain-channels.md), the kernel had a fifth of the thread. Directories took 14%, reading links 12%, routing and reports 7%, clocks 6% and roll calls 4%.

- **Upkeep backs off.** It comes every 100 ms after anything has happened, and then ever more rarely, down to every 5 s. What a verdict rests on is looked at afresh before the host vouches for it, as before.
- **A shipper does not wake for its stores.** Their links are read just before each tick. Only a timekeeper's answer wakes it, since that is timed. Java cannot wait on two selectors, so each link is in one selector for all, and in a second if it is urgent.
- **A store dozes** in the same way for 2 to 8 ms after a tick's first frame, and then reads the rest together. It could then no longer time a host's frames, so ticks follow the timekeeper's clock, and `LagMeter` is gone.
- **Code is compiled after 8 calls,** not 200. At twenty ticks a second, a shipper was still half interpreted a minute into a run.

Three shippers of each kind ran side by side in one soak of 18 hosts, at a tick of 50 ms, on three cores of a busy machine. Figures are from `schedstat`, for 26 s from the 12th second. Each row adds a step.

| | its thread, us a tick | its compilers | wake-ups of all threads, a second |
| --- | --- | --- | --- |
| Netty | 988 | 597 | 100 |
| plain channels | 794 | 444 | 86 |
| upkeep backs off, and stores do not wake it | 624 | 389 | 78 |
| compiled after 20 calls, and no timers of the JVM | 428 | 120 | 39 |
| not chosen: that, with only the first compiler | 368 | 93 | 32 |

After 8 calls gave the same as after 20, and is what nodes have. **Early compilation mostly moves a cost:** 35 s into a run, a shipper had used 2.3 s of CPU with it and 2.0 without. A long run gets to the same code by itself.
The last row would slow the JDK's TLS by a fifth, at pages of 2 KB. The store's doze, and one direct buffer for all sockets, were not timed alone.

## At an equal tick

`soak --transport memory --pairs 0 --seed 7` on 32 idle cores, three runs each, in turn. Every answer was right. Nodes' totals include other changes, so only the stores' threads are given.

| load | build | shippers, cores | stores' threads | p50; p99, ms | finish to verdicts, s |
| --- | --- | --- | --- | --- | --- |
| `--shippers 60`, a tick of 20 ms, 15 s after 15 | 0.5.0 | 2.30, 2.24, 2.16 | 0.73, 0.61, 0.53 | 46, 32, 33; 157, 62, 58 | 0.47, 0.34, 0.39 |
| | `83664426` | **1.13, 1.15, 1.09** | **0.32, 0.30, 0.27** | 38, 38, 43; 61, 59, 57 | 0.57, 0.42, 0.36 |
| `--shape fleet --watch-count 20 --retain 60`, 300 shippers, a tick of 50 ms, 10 s after 20 | `e1ee60d8`, which has only the new tick | 6.42, 6.07, 5.84 | 1.60, 1.44, 1.39 | 98, 91, 87; 756, 536, 211 | 1.7, 1.8, 1.7 |
| | `5c4e984f` | **2.32, 2.37, 2.35** | **0.70, 0.76, 0.69** | 82, 84, 82; 398, 343, 351 | 2.1, 2.3, 2.3 |

The fleet's p99 is in the stage `causes`, which includes a checker that is behind. `spool`, `wire` and `sync` have p99s of about 50, 15 and 15 ms.
Its finish got slower. Each shipper compiles some 170 methods then, and here 300 share one machine. That is the likely cause, but it was not shown.

## With default settings

The same method, with `--shippers 60`, for 20 s after 30. The later build has other changes too.

| build | tick, ms | cores in all | shippers | stores' threads | p50; p99, ms | finish to verdicts, s | a shipper, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 20 | 3.37, 3.44, 3.23 | 1.69, 1.76, 1.71 | 0.41, 0.42, 0.40 | 34, 34, 35; 87, 53, 47 | 0.30, 0.39, 0.32 | 74 |
| `376ec154` | 50 | **1.87, 1.73, 1.73** | **0.57, 0.54, 0.54** | 0.18, 0.17, 0.16 | 51, 50, 51; 86, 78, 81 | 0.40, 0.41, 0.36 | 70 |

Of the 1.73 cores, checkers have 0.57, the ledger and HTTP 0.28, and all compilers 0.17. A finish takes about 60 ms longer. A shipper hears of it only at its next tick, which explains some 15 of those.

**Through faults the delay may be worse.** With `--faults nodes` for 60 s, on eight cores that the service shared, one run of `83664426` took 3.9 cores at a p99 of 450 ms and at most 685. One of 0.5.0 took 5.1, at 174 and 359.
The aim is 250 ms. A run on a crowded machine had 1,660. Every answer was right, and the cause has not been looked for.

## What stands in the way

A fleet's shipper takes 330 us a tick on its thread. A sender that does nothing else took 170 in a prototype, with no TLS. The profile is flat again:

| part of the thread, on 60 hosts | % |
| --- | --- |
| encoding and writing 2.5 frames, of which the kernel has half | 20 |
| spools into a page | 16 |
| sleeping and waking | 15 |
| clocks: looking for jumps, and two questions a second | 10 |
| a `stat` of the run's directory, for new spools | 8 |
| reading acknowledgements and answers | 9 |
| the rest | 22 |

Beside that thread, the fleet's shippers' compilers took 0.4 cores in the first minute. Under `soak`, each also polls for its parent, which took 0.1.

Sending a page to one store, which forwards it, would save a shipper at most 12% by this table, and adds a way to fail. It was not built. On the stores of a fleet, telling peers of pages, asking for them and serving them are about a fifth of the thread.

## Through faults, on idle cores

`soak --transport memory --shippers 60 --faults nodes --pairs 0 --warm-up 20 --seconds 45 --seed 6217`, three runs of each in turn on a machine of 32 cores that ran
nothing else. Each run had six faults, and every answer was right. The newer build has all the changes since 0.5.0, the longer tick included.

| build | cores | p50, ms | p99, ms | the longest, ms |
| --- | --- | --- | --- | --- |
| 0.5.0 | 5.65; 5.64; 5.64 | 26; 25; 24 | 138; 118; 112 | 319; 236; 241 |
| `b652bca2` | 4.18; 4.38; 4.22 | 50; 50; 52 | 144; 179; 156 | 274; 259; 341 |

So the p99 of 450 ms that one run on crowded cores gave did not come back. The delay is within its target of 250 ms, and the CPU is twice its target of 2 cores.
