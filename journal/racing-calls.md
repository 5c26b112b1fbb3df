# Calls that wait for no other thread

## Problem

One lock gave a probe's calls their order. With 64 busy threads on 3 cores, a holder is descheduled now and then, and every other
thread then sleeps and loses its turn on the core. A call's p99.9 was 2 to 24 ms in most runs, against a target of 50 µs. A caller could also write
overflow files with the lock held.

A better spin lock cannot help. A section of 300 ns, with its cache misses, meets the end of a 3 ms time slice in one call of 10,000.
Each time, 63 other calls wait: 6 in 1,000. Striping the lock gives the same count, since every thread soon reaches the stalled stripe.

Any design must keep three things: a record is in the spool before a stamp shows it, a kill at any instruction leaves a history and a
state that agree, and a probe with one thread costs no more.

## Options

`measuring/benchmarks/run crowd` and `measuring/experiments/waiting`: 64 threads on 3 cores, with 0, 2 or 20 µs of work between rounds of four
calls. Three runs of 4 s on an otherwise quiet 32-core virtual machine, each design on cores of its own. The first run waited much for its host.

| design | p99.9 in µs, no work | 2 µs of work | 20 µs of work | million calls/s, no work |
| --- | --- | --- | --- | --- |
| the lock as it was: 100 spins, then sleeps | 5,600-8,800 | 2, 2,400, 3,300 | 2, 5, 23,700 | 2.3-3.4 |
| 1,000 spins, then sleeps | 216-6,700 | 43-565 | 23,000-24,300 | 2.2 |
| 1,000 spins, then yields | 930-2,800 | 9-36 | 11,900-16,400 | 2.3-2.4 |
| a fair lock | 6,600-11,300 | 2,400-11,000 | 2,900-6,100 | 0.03-0.05 |
| a monitor | 8-30 | 4-32 | 8-41 | 3.3-3.8 |
| leaving the call in a queue for the holder | 2,100-13,600 | 10,500-14,600 | 27,700-35,400 | 1.1-4.6 |
| **proposals that any thread can carry out** | 70, 115, 280 | 14-39 | 7-25 | 0.8-1.4 |

The queue fills while its holder is descheduled, and the holder then drains it on a 64th of the CPU.

The monitor was the surprise: it has the best p99.9 and the most calls. It gets there by leaving most threads parked while the few that run take it again
and again, so the waits are fewer and far longer.
In two more runs on a loaded machine, its longest call was 1.1 to 2.6 s, against 0.2 to 0.7 s for proposals, whose slow calls are those in which the thread itself
is descheduled. Its slowest thread made 36 to 52% of its share of the calls, against 63 to 77%. With 20 µs of work it made 0.10 to 0.18 million calls a
second, against 0.33 to 0.46. It also needs two atomic instructions a call. If only p99.9 and saturated throughput mattered, it would win.

Not built:

| option | why not |
| --- | --- |
| Reserve bytes with one atomic, and publish up to the first hole | A kill leaves a hole whose time others have shown, so sealers need a new format. Holes last as long as the stall, and outgrow the slots |
| Steal the lock, and give the thief a slot and a state of its own | The header has two states, and the thief must copy tables that the victim is changing |
| Proposals from the start | Seven to nine atomic instructions a call, in place of one |

## Choice

Proposals, from the first time that a thread has to sleep for the lock. It is the only design in which a stalled thread holds up no other.
It needs no new format, because a late thread can do no harm:

- The header's time, position and wall only rise, so they are raised by compare-and-set, as is the commit word.
- A call changes one word of one table, and that word never has the same value twice. For this the true keys became a table of chains.
- A late copy of the record stores the bytes that are there already. Its slot is pinned meanwhile, and a close waits for the pins.

`RacingTest` stops a thread at each step while others go round the slots. `testing/races` has the jcstress tests.

The price is throughput under contention. Each call moves about six cache lines between cores, so calls [take turns](#taking-turns). A probe never goes back to the lock.

What still locks, and so can wait: a block's first record (one in 8 KiB), a new peer or flag, a table's growth, damage, a gap, a close, and every call
with vector stamps.

## Tuning

Each on a loaded machine, one run, with no work between calls:

| change | million calls/s | p50, µs | p99.9, µs |
| --- | --- | --- | --- |
| first version | 0.9 | 2.3 | 54 |
| pins in the proposal, the turn on its own line, stamps read the header; a loser stands back for 8 spins (kept) | 1.3 | 1.3 | 42 |
| 32 spins | 1.4 | 0.6 | 86 |
| 100 spins | 2.4 | 0.2 | 72 |
| 200 spins | 1.6 | 0.4 | 116 |

A wrong start: with 64 threads from the first instant the compiler got no core, and the profiling code's counters gave a p99.9 of 76 ms. The benchmark warms up with four.

## Taking turns

This scheme failed on many cores, and [a right of way](bugs/threads-wait-for-each-other.md) has replaced it.

With no work between calls, losers starved: each retry met a winner that had the lines. A longer pause after every loss raised throughput and p99.9 alike, as above.
Now a call gives way once, for a fixed number of spins. If it loses again it sets a hint, at which new calls give way to it. Whoever has given way clears the hint, so a
descheduled setter costs each thread one pause at most.

| no work between calls; one run each on a loaded machine | million calls/s | p50, µs | p99.9, µs |
| --- | --- | --- | --- |
| 8 spins after every loss | 1.0 | 1.4 | 84 |
| giving way for 60 spins | 2.1 | 0.4 | 11 |
| 200 | 2.8 | 0.2 | 14 |
| 500 | 3.9 | 0.2 | 22 |

100 was chosen, since a spin is several times longer on some processors. Three runs in turn on a machine of 8 cores gave a p99.9 of 12, 12 and 9 µs against 211, 86 and 58, and
2.3 to 2.9 million calls a second against 0.9 to 1.4. With 2 µs of work they gave 5 to 16 µs against 11 to 19. On a machine at load 33 the worst was 50 µs.
In one earlier run the old code took only 14 µs, probably because its three cores shared a cache.

## Files

A caller that starts a block with three quarters of the slots taken spills four blocks after it has unlocked. Spillers do not exclude each other: each checks
that its copy is still the block, and `spilled` only rises. A caller spills under the lock only if all slots are taken even so, as when one call raises 32,768 keys after a gap.
