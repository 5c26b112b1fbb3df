# A load for the fleet

**Problem.** Four loads that the product was not tuned to each fell behind at a third of the standard rate or less: hundreds of watches on two
shared flags, a keyed `WITHIN`, keys that never repeat, and keyed `ALL` and `AT LEAST`. `soak` could play none of them, nor several runs at once.
It could not play many hosts either: `--shippers 60` in memory took the load average past 1,700, and never ended.

## Many hosts

Each shipper had a JVM of the service, and each JVM two threads for every other, of which one woke 500 times a second. Sixty hosts made 7,080 threads.

| option | what it leaves | choice |
| --- | --- | --- |
| One selector thread in each JVM | 300 JVMs that each compile the service, and 90,000 connections on one machine | needed for 1,000 machines, so built |
| A machine's shippers share a few JVMs of the service | nothing that the debugger sees: each probe still opens in its own shipper's spool | built. Three JVMs, so that loads with up to three shippers stay exactly as they were |
| Many shippers in one JVM | a shipper took 0.006 cores there and 0.045 alone ([many hosts](many-hosts.md)), since its neighbours keep the code warm. That would hide the cost in question | no |
| Dial a peer at its first message | an unreachable peer looks like one that has just stopped, and the load would lose messages in silence | tried, and undone |

## The shape

It reuses the lock service, whose truth needs no clock: a key passes from holder to manager to holder, and a plant's holders let go only when all have locked.

- Real leases run out with no message. Their truth would then rest on timing, and a stalled machine would make the record wrong. So leases are handed on with stamps,
  and `WITHIN 50ms` is checked for its cost and on plants. For the same reason the `FOR` is five minutes, which no plant reaches.
- A barrier is a semaphore with one permit fewer than its team has members, so one class serves `ALL`, `AT LEAST` and the quorums. Both watches report a key once, so the key moves on after each plant.
- A key has 24 bits at its maker. Fifty managers would run out of new keys in six hours, so every other process makes them, 21 a second each, which lasts eight days.
- The traffic does not depend on the number of watches, or 1,000 could not be compared with 20.

## Where the engine starts from

One run each of `598771b5`, whose engine is that of `1fed7a1c`, on 32 cores, with `--pairs 0 --seconds 20 --warm-up 20 --seed 5`. They show that the rig carries the load, and are no figures to report:
the window is short, and in the two fleets the machine was short of CPU.

| load | delivered a second; shed | the service's cores | nodes; shippers | p50; p99 | answers |
| --- | --- | --- | --- | --- | --- |
| `--transport memory --shippers 300` | 1,500,953; 0 | 0.96 | 2.8; 4.4 | 87; 122 ms | 1,202 right |
| `--transport memory --scale 0.1 --runs 16` | 2,409,598; 0 | 1.9 | 3.6; 0.14 | 24; 58 ms | 19,232 right |
| `--shape fleet --watch-count 20` | 1,502,071; 0 | 2.9 | 10.9; 8.2 | 12.7; 15.1 s | 1,246 right |
| `--shape fleet` | the mean rate | 2.8 | 16.7 together | none of 1,433 plants found by the window's end | stopped after 170 s |

The fleet has 300,000 changes of flags a second, against 128,000 in the standard load.
