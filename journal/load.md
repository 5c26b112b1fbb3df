# The standard load: a hard test that fits one machine

All figures are from a virtual machine with 32 AMD EPYC cores and 128 GB.

## Fitting 600 JVMs and 1.5M messages a second

The debugger needs spare cores, and the library's cost is a difference between two totals, so noise
in the service's own CPU goes straight into the headline figure.

| service without the library (other work shared the machine) | writes a second | cores |
| --- | --- | --- |
| a 5 ms tick, every connection written each tick, receipts to any of 120 gateways | 700,000 | 24 |
| a 10 ms tick, bulk may wait 30 ms or for 4 KiB, receipts to 30 gateways, huge pages | 257,000 | 13.5 |

The guess beforehand was 8 cores for the first row, from what a loopback write costs in a hot loop.
A profile was flat, with half of it in the kernel and no symbol above 5%. The likely cause is that
each process wakes with cold caches.

Sending a tick's payments to one peer would have saved more writes. It was rejected: messages made
back to back have equal `direct` stamps, so the debugger would have had less to record. Waiting
after the stamp is made keeps a message's own route and stamp.

Workers use only the quick compiler. With its default thresholds, 120 JVMs took 10 s to settle from
4.3 to 2.7 cores. With lower thresholds they were at 2.9 after 2 s.

## Watches that provably never hold

Timing cannot keep intervals apart, since the debugger judges by causality and any process may be
paused. So each exclusion is a handoff by messages.

For `ALL`, one pair of processes passing a token would do, but a checker could then ignore the other
598 flags. Instead a veto wanders over all processes, and its old holder is free only when the new
one has answered. Every consistent cut has a holder, and no fixed subset shows it.

## Plants whose earliest match is known

The service has no vector clocks, so it can know the earliest match only by construction. Granting a
lock twice and hoping is not enough: some other path may order the two. There are two kinds of plant:

- Both holders keep the lock until each has been told that the other has it.
- Both unlock at once, but send nothing until then. These need not overlap in wall or Lamport time,
  so a checker that only compared times would miss them.

The split brain also freezes the third term, whose earliest matching interval would otherwise depend
on who had heard what.

## Measuring

- Traffic comes from the kernel's counters on the nodes' sockets. Counters in the product would have
  left out Raft's transport and TLS.
- The library's cost compares the first 5 s of two windows. Comparing a short run with the whole of
  a long one would credit the library with the end of the JIT's work.
- That cost is far above what a microbenchmark suggests: 1.5 to 2.5 cores with `direct` at scale 1,
  about 1.1 us a message. At scale 0.03 it was lost in the noise, at 0.25 us or less.
- A separate process cleans up, because no hook runs in a JVM that is killed. Its first class path
  was too lean, and it failed on a missing class until an end-to-end test looked for leftovers.

## First figures

600 processes, `--seconds 20`, on an otherwise idle machine. One run each at commit 9a6294b, to find
the rate that each kind of stamp holds:

| stamps | offered | delay p50 | holds? |
| --- | --- | --- | --- |
| `vector` | 250,000 | 41 ms | yes |
| `vector` | 500,000 | 4.7 s | steadily behind |
| `vector` | 1,500,000 | nothing found in the window | no |
| `direct` | 500,000 | 25 ms | yes |
| `direct` | 1,000,000 | 4.8 s | falls behind |
| `direct` | 1,500,000 | 6.8 s | falls behind |

Then in turn at commit 7cf69fe, with seeds 1, 2 and 3. The first had three pairs, the others one.

| | `vector`, 250,000 a second | `direct`, 1.5M a second |
| --- | --- | --- |
| missed, of 1,202 | 0, 0, 0 | 70 (found late), 0, 0 |
| false alarms, wrong verdicts | none | none |
| `messages_per_core_s` | 21,379; 19,520; 18,863 | not meaningful: the checkers fell behind |
| debugger's cores | 4.5, 6.5, 6.8 | 4.8, 5.8, 5.8 |
| application's rise, cores | 7.2, 6.3, 6.5 | 1.7, 2.1, 1.7 |
| delay p50 | 47, 43, 43 ms | 20.0, 6.8, 8.9 s |
| delay p99 | 459, 571, 1,274 ms | 52, 17, 20 s |
| `stamp_bytes` | 613, 609, 616 | 16 |
| `traffic_share` | 4.38, 4.36, 4.41 | 0.133, 0.134, 0.134 |

## On many machines

[Scaling](scaling-at-0.4.0.md) has the runs that stand. These came before them, one run each, on the same kind of machines.

| guess or attempt | what happened |
| --- | --- |
| Three hosts of 8 cores can offer scale 1 | They delivered 1.41M a second, in bursts, with a third of their cores idle. Each one's tunnel is a single thread. 64-byte payloads left it as busy, so the cost is by the packet |
| A shipper costs what it does on loopback | 0.74 core against 0.12. With TLS, 60% of its time was AES-GCM without the processor's instructions, which only the optimising compiler uses |
| One checker (`0d0f114`, nodes of 2 cores) holds 1,200 processes at 1.2M a second | It was 11 s behind. At 1,800 and 1.8M it ran at under half the live rate |
| Lanes that keep up on loopback keep up anywhere | With a round trip of 2 to 3 ms, the first version found none of 3,602 plants in 45 s, while its lanes used a tenth of a core |
| A retention costs only disk work (`5586b96`, `--retain 60`, nodes of 2 cores) | After any fault, each new base stalled detections for 2 to 8 s, and 53 plants came late. The stalls were gone once a checker left its base only while another kept up; that run also had 4 cores and `--retain 120` |
| A cluster leaves a run of 10,030 processes to three checkers | All nine nodes took it up, each counting one that waited for its mirror as down |

Dealing all processes out in turn would give each of 1,000 hosts peers on hundreds of others. A region fills
neighbouring hosts instead, and a worker is sent only the addresses that it dials.

The paused process is a replica. A paused coordinator would soon hold the lock of every hot account, and leave plants
half made, so the service itself would stop testing anything. Senders shed by connection, since one limit for all of a
sender's peers would let a single paused peer stop the rest.

## Release 0.2.0 on many machines

Release 0.2.0 ran 10,030 processes and 200 watches over sockets on up to 301 machines. In each run, a checking node's machine was destroyed at full load. All 1,202 plants were right and live.
The first commit below was never on main.

| commit | machines | nodes | hosts | messages/s | delay p50, p99, ms | longest after the loss | cores |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `11d7feb` | 30 | 12 | 17 of 8 cores | 6.0M | 549, 1,228 | 1,555 | 46.6 |
| `11d7feb` | 102 | 11 | 90 of 2 cores | 3.0M | 808, 1,680 | 1,602 | 45.6 |
| `1f33586` | 301 | 10 | 290 of 1 core | 2.0M | 1,105, 1,720 | 1,982 | 46.9 |

With no loss it held 6.5M on twelve nodes, at a p50 of 424 ms, and fell behind at 9M. It also ran the standard load for [two hours of faults](two-hours.md#the-previous-engines-run).

## Messages in memory

On sockets, 15M messages a second need over 100 cores, nearly all for the kernel and for waking 10,000 threads. The in-memory
transport keeps what shapes a history (ticks, routes, the lingering of bulk) and drops the rest. As a check, the standard load
writes 2.87 bytes of history a message in memory, and 2.77 on sockets. All figures from here on are single runs on a shared
machine of 32 cores, at a load of 35 to 255, so they show what the generator does and only roughly what the debugger does.

| attempt, at 10,030 processes and 15M a second, with no probe | what happened |
| --- | --- |
| a young generation of 256 MiB, and a heap that grows | 3.7M and 8.2M a second in the first two spans of 3 s, with 14 full collections. The backlog enlarged the inboxes, which grew the heap further |
| a heap sized by the number of processes, and touched in advance | 14.8M from the first span, no full collection, 6 to 8 cores |

With probes and one shipper, opening them took minutes, and in one run of two the shipper ran out of its 48 MiB. So one machine now
stands for three hosts. With three agents on that machine, the service offered 15M on 10 cores. Scale 1 takes 0.64.

A queue for each pair of processes, as on sockets, was not built: in `cells` any of 100M pairs may talk. Each process has one
timing wheel instead, and a pair's delay is a hash of the pair, so its messages of one class stay in order.

## Shapes that the checker was not tuned to

They are one service with parameters, not six, so that a shape differs from the others only in what it names. A manager grants
at a fixed rate and takes the next free key when the drawn one is busy. Letting grants wait for a hot key, as the standard load
does, would turn most of them into re-locks by the same holder once a hand-off takes 100 ms, and those need no search.

At first a plant waited until the manager drew one of the keys on which holders count intervals. `quorums` draws few keys, since
a grant to readers is many changes, and made 217 plants of 300. Now a due plant moves on to such a key.

A silent plant was at first over once both holders had locked, as in the standard load. But relays reorder messages, so the next
silent grant could overtake the release, which then ended the wrong silence: 12 of 830 plants were no match. It is now over when both have answered.

`7494040` on each, in memory at scale 1, with seed 1 and a window of 10 s. Two or three of these ran at once.

| shape | the service's cores | history, bytes a message | delay p50, p99 | found only after the service stopped |
| --- | --- | --- | --- | --- |
| `queued`, with `--lag 5` | 1.1 | 8.4 | 109 s, 115 s | 1,200 of 1,200 |
| `brokered` | 0.7 | 3.1 | 22 s, 30 s | 2 of 1,198 |
| `quorums` | 1.0 | 1.2 | 0.9 s, 6.3 s | none |
| `churning` | 1.4 | 3.4 | 0.13 s, 1.1 s | none |
| `buggy` | 1.2 | 3.3 | 2.0 s, 2.6 s | none |

None had a false alarm or a wrong verdict.

## The rise, in phases

A pair of runs subtracts two totals of 14 cores, from different JVMs and different minutes, and gave anything from -0.43 to 1.18.
Phases of 250 ms in the same JVMs share the compiled code, the placement of memory and the machine's other work.

| standard load, scale 1 | pairs of phases | rise, cores | standard error |
| --- | --- | --- | --- |
| in memory | 40 | 0.166 | 0.007 |
| on sockets, at a load of up to 166 | 60 | 0.63 | 0.12 |
| on sockets, at a load of up to 255 | 120 | 0.66 | 0.10 |

- A phase without the library hides causes, so the phases get a run of their own, with no watches. Its spools are still shipped.
- The first 50 ms of a phase are left out, since the other phase's messages are still arriving.
- In memory, a message is stamped if its *receiver* will be in a phase with the library. By the sender's phase, a lag of seconds
  would spread the cost of accepting evenly over both kinds, and hide it.
- The OS gives a process's CPU time in steps of 10 ms, and a worker on sockets uses 5 ms in a phase. So the meter adds up threads' clocks.
- The estimate is the mean, since a median would drop costs that come in bursts, such as opening a probe.
