# Everything but the checker

**Problem.** On 60 hosts the standard load took 1.6 cores, against a target of 0.9, and through faults 3.5 against 2. [The fleet's table](where-the-time-goes.md) gave "the ledger, HTTP and the rest" 1,100 to 1,700 ns a message.

## Where it goes

Figures are thousandths of a core, from `schedstat`, for 18 to 20 s from about the 32nd, at `cecf1d87` with no TLS. Each is one run, with the service on the same cores.

| threads | `--transport memory --shippers 60`, on 4 cores | `--shape fleet --shippers 100`, on 8 | `--scale 0.1 --runs 16`, on 4 |
| --- | --- | --- | --- |
| checkers | 483 | 2,376 | 1,201 |
| the store's thread; its disk threads | 168; 32 | 413; 118 | 163; 65 |
| the ledger | 108 | 321 | 82 |
| HTTP, and asking peers | 24 | 57 | 53 |
| GC | 13 | 494 | 73 |
| the nodes' compilers | 103 | 480 | 224 |
| **the nodes** | **947** | **4,573** | **1,903** |
| **the shippers**; of which their one thread | **467**; 374 | **696**; 596 | **63**; 55 |

**Wrong guess:** that polls, heartbeats and reports made up that row. Together they are under 0.1 cores. The row was the sum of all that had under 1% by thread and package, and so had much of the checker, and the recorder itself.
`soak --profile` now has a table by thread too. In the fleet, nearly all GC and most compiling is on the nodes that check.

## A shipper's tick

The kernel has a seventh of the thread. The rest is some hundreds of methods that each run once, from cold caches. So a tick costs by the methods that it enters, and by the cache lines that each touches.

Three shippers of each kind ran side by side in a soak of 18 hosts at `--scale 0.3`, on three cores, for 15 s from about the 30th. The tick was 50 ms. Rows compare within a column.

| a shipper's thread, us a tick | no TLS | no TLS | TLS | TLS | CPU since its start, s; resident MiB |
| --- | --- | --- | --- | --- | --- |
| as it was | 329 | 336 | 411 | 383 | 2.0 (3.0 with TLS); 72 (84) |
| only the first compiler, which then counts nothing | 263 | 279 | 506, with rounds | | |
| everything optimised after 100 calls | 309 | | | | 3.2; 79 |
| that with full profiles | 234 | | | | 4.0; 80 |
| only six methods at a tick's root, with full profiles and deep inlining | | 347 | | | 4.3; 104 |
| **rounds** | | | 385 | 341 | |
| rounds, and the second compiler barred after 100 calls | | | 335 | | |
| **rounds, and no counters from the start** | | | | **281** | (2.4); (81) |

**Rounds.** Timekeepers, directories and the choice of links are looked at four times a second, unless something has just happened. That gave 6 and 11%. The look at programs' own clocks stays at ten a second, since
a rarer one would miss a larger error. The price is that a lone new process on a settled host is found up to 0.2 s later. A host whose processes keep coming looks at each tick.

**No counters.** The first compiler's code counts its calls in a structure that lies apart from it, on small pages. Without the second compiler there are none, but AES is then slow, and the JVM has no such choice for each method.
It can be had by a detour. The thresholds of the counting code are put out of reach, so a method's first request is for the second compiler. A directive bars all but AES and the loops over spools from that, and the JVM
falls back on the first compiler with no counters. That gave a further 18%, on Java 17. Java 25 compiles in the same way.

With 600 spools, the thread took 1,390 us a tick as it was, 1,260 with no counters, and 1,200 with the spools' loops optimised. Optimising the clock, the socket's buffer and the cipher's caller too, a smaller young generation, and one code heap each lost.
Full profiles give the fastest tick, but compile for minutes, which a soak of under a quarter of an hour never earns back.

A node cannot take that detour. Its checker needs the first compiler early and the second late, and a method's thresholds can only be scaled together.

## A node

| change | alone |
| --- | --- |
| A store tells a peer of 500 histories' lengths a second, unless the peer has missed pages. It had told of all twice a second | Telling and comparing were 10% of the store's thread in the fleet, and 25% with 10,030 processes. That is now a quarter and an eighth as often |
| AES in counter mode reaches the second compiler early, as GCM did | It had stayed a loop in Java, at 6% of the store's thread with TLS |
| The first compiler inlines up to 35 bytes, not 70 | 3.2 s of compiling in a node's first 20 s, not 4.6 |

**Why a failure doubles the CPU.** With `--faults nodes` on 32 cores, the nodes took 2.3 to 3.0 cores: the first compiler 0.7 to 0.8, the second 0.2, and starting the JVM 0.1. Checkers took 0.6 to 0.9, with a third one from cold code.
The shippers took 0.9, of which a third was compiling the paths that only a failure takes.

| not chosen | why |
| --- | --- |
| A node compiles after 100 calls, not 8 | With less inlining it compiles for 2.3 s at its start. But the code that runs once a second would then be compiled in the second minute, in every run |
| One commit for a step's detections | By arithmetic, it saves a third of the commits at 60 a second and few at 20, for 7 ms. Those milliseconds buy more as a longer tick |
| Rarer acknowledgements and pulses | They are about 7% of a shipper, and its patience with a silent store rests on them |

## Together

`soak --transport memory --shippers 60 --pairs 0 --seed 9127`, with no TLS, three times in turn on 32 cores. The three loads ran at the same time. Every answer was right.
The later build has changes to the checker too, so only the shippers and the stores' threads are this page's.

| load | figure | `cecf1d87` | after |
| --- | --- | --- | --- |
| 20 s after 30, a tick of 50 ms | cores in all | 1.65, 1.59, 1.75 | 1.42, 1.46, 1.39 |
| | shippers | 0.48, 0.47, 0.49 | **0.34, 0.34, 0.33** |
| | stores' threads | 0.18, 0.16, 0.19 | 0.17, 0.17, 0.16 |
| | p99, ms | 89, 85, 86 | 76, 81, 77 |
| `--delay-budget 120`, a tick of 60 ms | cores in all | 1.47, 1.54, 1.55 | 1.33, 1.43, 1.28 |
| | shippers | 0.39, 0.43, 0.42 | 0.30, 0.29, 0.28 |
| | p99, ms | 105, 102, 129 | 98, 114, 96 |
| `--faults nodes`, 30 s after 20 | cores in all | 3.86, 3.67, 4.37 | 3.62, 3.81, 3.67 |
| | shippers | 0.97, 0.99, 1.05 | 0.84, 0.86, 0.83 |
| | the nodes' first compilers | 0.81, 0.73, 0.85 | 0.66, 0.73, 0.69 |
| | p99, ms | 155, 247, 198 | 176, 186, 211 |

A tick of 60 ms saves a twentieth and leaves nothing of the budget, so it stays at 50. The stores of this load gained nothing that shows. The fleet was not timed again.

## What stands in the way

**Both targets are missed.** Of the 1.4 cores, checkers have 0.5, shippers 0.33, the ledger 0.22, the stores 0.21 and the nodes' compilers under 0.1.

- A shipper's tick is 245 us, against a floor of 180, and its profile is flat.
- At 60 detections a second the ledger takes ten times its floor. Nearly all of that is Ratis, on six threads of each voter. Only a Raft of our own, on the store's loop, would remove it.
- Through faults, compilers take 1.2 cores, and no choice of their flags that was tried takes a third off without a cost to runs that have no fault.
