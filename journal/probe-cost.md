# The probe's cost in a process that is mostly asleep

## Problem

JMH put a send and a receive at about 7 and 25 ns. Yet on the standard load the probe raised the service's CPU by 1.7 to 2.1
cores, 1.1 µs a message, and the whole debugger may use two. The aim was 0.4 core. **It was not reached.** The library costs about 0.5
core once it is compiled. `soak` on one machine shows two or three times that, for reasons under [the rest of the rise](#the-rest-of-the-rise).

## Where it went

All 120 workers of `soak --scale 0.2` were sampled with Linux `perf` and the JVM's `Compiler.perfmap`, without and with the
library, on a shared 32-core virtual machine at load 35 to 70. The service thread's samples grew by 10.6% against the code that
the probe does not change. Of all its samples, 6.6% were in the probe or in JDK methods that only the probe calls.

| suspect | finding |
| --- | --- |
| write faults on the spool | 6 faults a second in all 120 workers, and 7 without the library. This machine writes back after 600 s; the usual 30 s was not measured |
| the housekeeper thread | not among the four busiest threads, the least of which had 0.3% |
| the kernel, carrying 16 more bytes | no rise that could be told from noise |
| the lock's atomic instruction | under 0.1% |
| the wall clock | about 0.1% |
| **cache misses** | most of it. By instruction, samples sit on each method's entry, on the first load from each object, and on the stores to the spool |

A worker wakes for 25 messages with cold caches, so the cost follows the code and data touched in a tick, and not the calls made.
A receive touched 14 objects. The quick compiler inlines nothing over 35 bytes, has no intrinsic for `reverseBytes` or
`numberOfLeadingZeros`, and treats a release store as a volatile one.

## Options

Each row adds to the one before. The share is of the service thread's samples, from one run each. The times are medians from
`measuring/benchmarks/run cold`, as the range of four runs, each made alongside the first row's.

| option | share | 25 cold receives, against the first row | kept |
| --- | --- | --- | --- |
| as it was | 6.6% | | |
| one array for peers; the writer is its own state; plain stores after fences; `VarHandle` views of buffers; a short record in a long | 5.2% | 7.0-7.4 µs against 7.1-10.0 | yes |
| a receive in four methods, with helpers small enough to inline; the sink is its own file; true keys in one array | 4.2% | not run | yes |
| a key of up to 55 bits as a second word, since the load's keys were too wide for one | 4.6% | 3.5-5.1 µs against 6.0-9.1 | yes |
| reading each object at the start of a receive, so that the misses overlap | 4.4% | 4.2-6.7 µs against 6.0-9.1 | no |

The last three shares do not differ beyond noise. With the kept version 25 cold sends take 0.9-1.4 µs against 1.3-1.9, and a cold flag
change 1.4-2.0 µs against 1.8-2.5. No format changed. JMH's best 20 ms iterations, run side by side, in ns:

| | send | receive | flag change | keyed change |
| --- | --- | --- | --- | --- |
| before | 6.0 | 24.5 | 47.7 | 52.7 |
| after | 5.6 | 21.1 | 48.0 | 52.8 |

Not tried: keeping the newest records in the header's page, to store to one page and not two. Those stores are 0.3 to 0.4% in all,
too little for a new format.

Wrong guesses:

- That fewer objects would be enough. The first step gained nothing in the first cold benchmark. That drew a new peer for each
  message, so each was a miss in either table. The service reads about eight from one peer in a row, and now so does the benchmark.
- That the lock or page faults mattered.

## The rest of the rise

After those changes `soak` still gave 0.8 to 1.7 cores, and runs that follow each other differ by too much to say why. Two measurements did.

**Copies of the service at the same time** (`measuring/experiments/side-by-side`, scale 0.1, one run on a shared machine). Each figure is the difference
from a copy with no library, in cores at scale 1, with the compiler thread's CPU in brackets. The last row has the changes of the next section.

| copy | 8 to 13 s | 13 to 28 s | 28 to 68 s | 68 to 128 s |
| --- | --- | --- | --- | --- |
| no library again | 0.12 (0.02) | 0.06 (0.03) | 0.07 (0.02) | 0.00 (0.00) |
| a probe that only leaves room for 16 bytes | 0.22 (0.02) | 0.11 (0.02) | 0.05 (0.02) | 0.11 (0.01) |
| the probe of 0.1.0 | 1.13 (0.32) | 0.71 (0.23) | 0.51 (0.07) | 0.47 (0.03) |
| the present probe | 0.95 (0.20) | 0.66 (0.16) | 0.57 (0.09) | 0.51 (0.03) |

`soak` measured from 8 to 13 s. A method that runs once or thrice a second is compiled after its 30th call, and waking the compiler for even
14 bytes took about 0.7 ms. Lower thresholds only moved the peak: at 7, 11 and 15 calls that window held 0.37, 0.31 and 0.39 core of
compiling, against 0.15 at 30, and even at 2 it held 0.2 (with the older probe), as a quiet process ends its first blocks only then. So the thresholds
stay, and a long soak measures longer pairs. The compiler's time is still counted.

**A control beside `soak`.** Thirty workers with no library ran throughout six soaks at scale 1 on an otherwise quiet machine. In the
eight pairs in which the machine did not wait for its host, they needed 2 to 9% more CPU (median 7%) while the soak ran with the library. The service
takes about 12 cores, so that is about 0.8 of those pairs' rise of 1.1 to 1.7. It is the price of sharing the machine with busy nodes and a shipper,
which took 2.5 to 2.7 cores. The guess was that they share physical cores. But three busy `sha256sum`s, switched on and off every 3 s beside the service alone, moved it only
from 11.2 to 11.3 cores (means of five windows each, which ranged from 10.7 to 12.0). What the nodes take from it (caches, wake-ups, the host's time for their syncs) was not found.

That is a real cost of running everything on one machine, so it stays in the figure. Pinning the service to fewer cores might shrink the
difference, but by slowing the run without the library, so it was not tried.

Those six soaks (`--seconds 12 --pairs 2`) alternated the code before and after this work, and do not tell them apart: the rise was 1.61, 1.71 and 1.28 before, and 1.39, 1.66 and 1.52 after.

The service's own loop also stayed in the interpreter for minutes, with or without the library. Its body is now a method that is compiled at once.

## A second attempt at the calls

By instruction, the largest single costs were the first store to the spool's page (about 0.03 core) and the peer table's length and slot (0.02 each). Each design
ran beside the probe of 0.1.0. The first column is the samples in the receive's methods, in cores at scale 1, where 0.1.0 had 0.29 to 0.32.

| design | receive's samples | the whole process | kept |
| --- | --- | --- | --- |
| the spool's stores inlined through a `VarHandle` | 0.28 | no change beyond noise | yes |
| the whole receive in one method, and the lock in the probe's object | 0.25 | the same | no |
| a channel that remembers its peer, to skip the table | 0.27, and 0.03 more in sends | the same | no |
| reading every object and both pages first, so that misses overlap | 0.31 | the same | no |
| a short record that may cross a block's end, so that the long way is not compiled | | 0.1 to 0.15 less from 8 to 13 s | yes |

The wrong guess was that some of these misses could be hidden: the samples only moved. A tick runs about 16,000 of the quick compiler's instructions in the probe by
a rough count, and touches two spool pages whatever the design.

For hot loops, versions were loaded side by side in one JVM and timed in turns of 2,048 calls. Medians, in ns, of three copies each:

| a receive, in order of change | before | after | kept |
| --- | --- | --- | --- |
| a repeat of the last stamp skips the hash and the lock | 26.4-26.7 | 27.8-29.1 | yes, for the closed loop |
| the check under the lock, to overlap its latency | 21.8-22.7 | 22.5-22.9 | no |
| `xchg` in place of `cmpxchg` | 25.1-27.5 | 23.3-23.9 | yes |
| that, and both varints encoded in one word at once | 24.5-25.1 | 22.5-22.9 | yes |

Leaving out the lock, the hash, the commit or the varints altogether saved about 2 ns each, so there is no one cost left to remove.

In the closed loop with eight requests in a write, 16 more bytes alone lose 0.1 to 1.0%. Messages made back to back have equal stamps. Finding a repeat in the peer table without
the lock lost 2.6 to 3.5%, against 2.4 to 3.8% before. Remembering the last stamp at both ends, so that neither hashes it again, lost 1.8 to 2.3% against 3.0 to 4.0%.

Those were all on the shared machine. A quiet one, with the versions in turn, three runs each, confirmed less, and showed a loss that the shared one could not:

| | before | after |
| --- | --- | --- |
| send, ns | 7.8, 8.4, 7.6 | 4.8, 4.9, 5.7 |
| receive | 32.3, 31.3, 29.5 | 28.7, 24.5, 26.7 |
| flag change | 52.4, 51.4, 49.2 | 58.7, 57.1, 58.3 |
| keyed change | 63.1, 67.2, 62.8 | 66.1, 67.5, 66.9 |
| closed loop, eight in a write, no shipper | 3.5, 4.1, 3.9% | 3.0, 3.8, 2.9% |
| the same with a shipper and a node | 3.5, 3.9, 3.9% | 2.5, 3.8, 3.5% |
| 25 cold receives, µs (one run) | 4.4 | 5.4 |

Messages outnumber flag changes twelve to one in the standard load, so the change stays. The cause of the slower flag change was not found: undoing `xchg`, the `VarHandle` or the paired
varints made no difference that the shared machine could show. Nor did it show the slower cold receives, either in that benchmark or in the service.

## A second look at the flag change

Twelve forks of each version on the quiet machine, in turn, confirmed the loss: 56 to 61 ns, against 51 to 54 in 0.1.0. They did **not** confirm the
receive's gain: 27 to 38 ns against 30 to 35, with the same median. Three forks had been too few.

Each suspect was then undone alone. These are three short forks each (`-w 400ms -r 400ms`), in ns:

| version | flag change |
| --- | --- |
| 0.1.0 | 52.0, 55.2, 50.4 |
| the present code | 55.4, 47.6, 73.8 |
| `cmpxchg` in place of `xchg` | 56.6, 56.5, 58.6 |
| the buffer's own stores in place of the `VarHandle` | 60.9, 56.7, 56.7 |
| the two varints encoded apart, as before | 54.4, 56.9, 55.1 |
| `-XX:InlineSmallCode=20000` | 52.5, 53.4, 55.7 |
| a branch that skips the encoding when both numbers fit in a byte | 50.9, 52.5, 51.6 |

No one undoing restores it. The likely cause is two small ones. The record's length now comes at the end of a longer chain of arithmetic on the
time just read, which the last row cuts. And `-XX:+PrintInlining` shows `HistoryWriter.change` left as a call, being "already compiled
into a big method", which the row before it lifts. The branch was not kept: it helps only a change within 128 µs of the process's last,
as in the benchmark's loop.

## Memory

A worker's private resident memory was 3,988 KiB higher with a probe (medians of 120 and 240 workers), though a probe in ordinary use holds
about 120 KiB of heap. `SecureRandom` was part of the difference. Reading `/dev/urandom` directly brought it to 3,286 KiB.

## A third attempt: one straight path

The targets were 25 ns for a receive, 60 for a change, and 0.3 core of rise on the standard load. **The receive and the rise are still missed.**

### What a call touches

| call | heap lines | spool lines, pages | clock reads | atomics | methods under the quick compiler |
| --- | --- | --- | --- | --- | --- |
| send | 2 | 0 | 0 | 0 | 1, from 4 |
| receive | 9: probe 2, lock, writer, tail, buffer, table 2, the stamp | 3, 2 | 0 | 1 | 2, from 9 |
| flag change | 9 | 3, 2 | 1, and a second after 10 ms | 1 | 4, from 9 |
| keyed change | 13 | 3, 2 | the same | 1 | 6, from 13 |

A worker's tick is 25 receives, 25 sends and 2 changes, and 0.1 core is 1.7 µs of it. Its roofline, by estimate: about 20 data lines at 100 ns with little
overlap (2 µs), two page walks in a virtual machine (0.7 µs), 6 KB of code (1 µs), and 15,000 instructions at 3 a nanosecond (5 µs) or a third of that under
the optimizing compiler. So the quick compiler cannot get far below 0.4 core. Each access to a buffer is 45 of its instructions, and a receive needs five.
Hot, an atomic takes about 5 ns, the hash's chain 7 and the clock 28, so a receive's floor is near 20 ns and a change's near 45.

### Options

Copies of the service ran side by side at scale 0.05 on a loaded machine, sampled with `perf`. The figure is the probe's samples for each 100 in the service's and the JDK's
compiled code, one for each run. Runs of one version agree to about 5%. The code as it was had 12.8 to 13.1, which is 0.5 core.

| change, alone unless it says "and" | samples | kept |
| --- | --- | --- |
| fewer methods: helpers that inline, no `numberOfLeadingZeros` or division call, one method for a change | 11.7, 12.4, 12.1, 11.7 | yes |
| and no lock at all, as a bound | 2% fewer | no |
| and the lock in the probe's object | 12.8 | no |
| and touching every object first | 11.5 | no |
| and touching both pages too | 12.8 | no |
| and `Unsafe` for the spool, as a bound | 10.9 | no |
| and the receive written out in one method with one branch, loading before it locks (a bound: it is not thread-safe) | 10.0, 10.0, 9.6 | no |
| **and that shape made safe: `Tail`, and all that is unusual ORed into one word** | 10.3 | yes |

One shared method for the spool's stores, the buffer's own `putLong`, and a `LongBuffer` for the header each changed nothing in the cold benchmark.

So branches and calls were the cost, more than the objects or the stores: a process that has just woken predicts nothing, and each miss ends the overlap
of the loads behind it. Three traps of the quick compiler: it makes branches of inlined boolean helpers, it never inlines a package-private method that is overridden
anywhere or abstract, and it stops inlining a `VarHandle` three calls down.

Sending the records near a block's end the long way raised the methods compiled from 8 to 13 s from 3.7 to 6.5 a JVM, at about 0.06 core each. They keep their own small path.

### Result

Three runs on a quiet machine, old and new at the same time. The first waited much for its host.

| | before | after |
| --- | --- | --- |
| rise in cores, side by side at scale 0.25, 8 to 13 s | 1.25, 1.07, 1.01 | 1.08, 0.91, 0.79 |
| the same, 28 to 48 s | 1.12, 0.92, 0.96 | 0.95, 0.70, 0.73 |
| of which compiling, 8 to 13 s | 0.17-0.19 | 0.23-0.25 |
| 25 cold receives, µs | 10.7, 7.8, 4.9 | 8.6, 6.4, 4.6 |
| 25 cold sends | 2.2, 1.4, 0.8 | 1.7, 1.0, 0.7 |
| a cold flag change | 3.0, 2.0, 1.3 | 3.9, 2.1, 1.7 |
| two cold keyed changes after it | 3.2, 2.2, 1.7 | 3.0, 1.6, 1.2 |
| hot receive, ns | 41, 31, 29 | 47, 29, 30 |
| hot flag change | 63, 57, 51 | 71, 58, 57 |
| hot keyed change | 82, 66, 67 | 93, 70, 73 |
| hot send | 9.5, 6.7, 7.5 | 12.0, 7.3, 8.8 |
| closed loop's loss, eight in a write, no shipper | 3.4, 2.7, 3.1% | 4.2, 4.1, 2.5% |

A hot change is 2 to 6 ns slower in JMH. It now stores both copies of the state, to spare the next receive a branch, and multiplying by a double costs about 2 ns more than
the optimizing compiler's division. Timed in turns in one JVM, old and new changes were within 3 ns, either way. The cold gain was preferred, since the standard load is cold.

## Opening

`Probe.open` listed the run's directory twice: to find a predecessor, and to count histories for the id's group. Both now read an index, of 256 files chosen by the name's hash.
On a tmpfs and a loaded machine, the old code fell from 107 opens a second to 18 by the 5,000th. The new rose from 440 to 1,260 by the 30,000th, as it was compiled
(`measuring/benchmarks/run open`). With three threads, and ended files emptied to save memory, it made 1,140 a second at 100,000. On a disk, two syncs bound it.

A file for each name would take a disk block each, and could not be deleted safely while a namesake opens. One file would grow by 16 bytes for every process, all read at each open.
Ids derived from names would repeat once an ended history is deleted.

## A fourth attempt: one object, and no late compiling

The aim was still 0.3 core. **It is missed**: the rise is 0.6 core in short phases, and 1.0 by pairs of runs. All figures are from virtual machines on AMD EPYC (Zen 5).

### Where it went

`perf` over all 180 workers of `soak --scale 0.3 --alternate`, in cores at scale 1:

| suspect | finding |
| --- | --- |
| page faults | 43 a second on the whole machine |
| mapping, the probe's thread | not in the profile |
| the probe's compiled code | 0.5, half of it in the receive. A first load from each object costs about 300 ns |
| **compiling** | 0.25 to 0.4 from 8 to 13 s, which is the window of a pair. Each method that is compiled late costs a JVM 1 to 2 ms |

The late methods were the eight of a keyed change, which a replica makes three times a second, and a dozen at a block's end. Every helper that interpreted code calls is compiled alone.

Samples mislead, as before: they move between instructions while the total stays. So `measuring/experiments/side-by-side/turns.py` now runs all versions in every worker, in turns, and times
the ticks. Its error is about 0.012 core. Leaving parts out gave the bounds:

| left out | cores saved |
| --- | --- |
| all stores to the spool | 0.15 |
| flag changes | 0.10 |
| the peer table | 0.09 |
| the lock | 0.015 |
| all but making stamps | 0.32 |

The other 0.25 is making stamps and carrying 16 more bytes. By estimate a tick runs 25,000 instructions in the probe (0.14 core), reads a dozen cold lines (0.15) and fetches over 100 lines of code, partly
overlapped. Seven accesses to buffers are a third of the instructions: each is 290 bytes of code with four taken branches. So 0.3 is below what this compiler and these formats allow.

### Options

At scale 0.25, against the code before, unless a row says "more".

| option | cores | kept |
| --- | --- | --- |
| lock, tail, writer and probe in one object, storing with the buffer's `putLong` | -0.01 | |
| the same, with one shared method for a `VarHandle` store | -0.05 | |
| the same, with the stores inlined | -0.04 to -0.05 | yes |
| the peer table half full, not a quarter | -0.02 more | yes |
| less arithmetic for a stamp's form | -0.015 more | yes |
| reading the buffer in the receive's own method; one loop for both copies of the state | -0.01 more each | yes |
| the spool's stores in the receive's own method | 0 more | no |
| the wall clock's fields in the probe | 0 to -0.01 more | no |
| touching the table and the buffer first; and both pages too | -0.01; +0.05 more | no |
| a key of up to 20 bits in the same word as its record, which saves 5 ns in a hot loop | 0 more | yes |
| both copies of the state without the loop, which saves 4 ns in a hot loop | +0.015 more | no |
| **all that was kept**, in two runs | **-0.06, -0.08** | |
| `sun.misc.Unsafe` for the spool; and for the caller's buffers too | -0.05; -0.10 more | no |

`Unsafe` is the only large gain left. It was refused because Java 24 warns in the application's log when it is used, so it would need a second path, and a mistake in it would crash the application.
A lock biased to one thread was not built: no lock at all gains little, and revoking a bias needs a fence that Java does not promise.

Against late compiling, a block now starts in one method with no helpers of its own, and the first probe of a JVM [rehearses](#the-first-calls). Three runs of `race.py`, side by side at scale 0.1:

| the compiler's cores | no library | before | after |
| --- | --- | --- | --- |
| 8 to 13 s | 0.09-0.17 | 0.36-0.39 | 0.18-0.20 |
| 13 to 18 s | 0.02-0.13 | 0.24-0.26 | 0.04-0.05 |
| 18 to 38 s | 0.05-0.06 | 0.19-0.20 | 0.05 |

Fewer methods alone gave 0.19, 0.11 and 0.06 in one run. What the rehearsal adds is moved to the process's start, not saved.

### Result

Old and new in turn. The soaks at scale 1 had a quiet machine of 32 cores, and the rest one of 8.

| | before | after |
| --- | --- | --- |
| rise, `soak --alternate 40` | 0.78, 0.68, 0.72 | 0.62, 0.63, 0.60 |
| rise, `soak --pairs 3 --seconds 5`; single pairs ranged from 0 to 3.6 | 1.12, 1.42, 1.41 | 1.02, 1.01, 1.01 |
| rise, `--scale 0.3 --alternate 60`, at scale 1 | 0.47, 0.79, 0.69 | 0.58, 0.67, 0.46 |
| 25 cold receives, µs | 6.3, 5.7, 5.6 | 5.2, 5.1, 4.6 |
| a cold flag change, µs | 3.1, 3.5, 3.3 | 1.9, 1.8, 1.9 |
| closed loop's loss, eight in a write, no shipper | 3.8, 3.4% | 3.8, 3.2% |

JMH could not tell the versions apart, as the machine's speed varied by half: a receive took 25, 23 and 37 ns before, and 25, 34 and 32 after; a flag change 50, 57, 70 and 65, 52, 65; a keyed
one 61, 59, 90 and 65, 59, 74. Timed in turns in one JVM on a loaded machine, a receive went from 40 to 38 ns, a flag change from 75 to 73, a keyed one from 87 to 80, and a send from 8 to 6.

The closed loop still misses 2%. Of a loss of 2.9%, 0.6 remains with a probe that only leaves room for 16 bytes, and 1.5 with one that ignores flags.

## The first calls

The audit saw a p99.9 of 1 to 5.6 ms for a call on a busy machine. Its six application processes were run alone for 6 s, on three cores shared with six busy loops. It was no regression: of about
90,000 calls, 33 and 51 took over 1 ms in 0.1.0 (direct and vector), and 77 and 44 since. Nearly all were among a process's first 10,000, where calls load classes, run in the interpreter and wake the compiler,
and so lose their core. A scenario that restarts processes has more such calls.

So the first probe of a JVM now makes each usual call 260 times on two probes in memory, which takes about 30 ms in `Probe.open`.

| runs in turn | calls over 1 ms, without | with | p99.9 in µs, without | with |
| --- | --- | --- | --- | --- |
| direct | 32, 57, 81 | 20, 32, 13 | 189, 640, 945 | 128, 223, 94 |
| vector, with a first version of 400 rounds | 92, 69 | 9, 13 | 976, 690 | 61, 86 |

A wrong guess: that rehearsing on heap buffers would slow the calls on direct ones. No difference showed.

## Calls, tails and memory on other days

On a virtual machine of 32 cores unless it says otherwise; "shared" means that it was busy with other work.

`measuring/benchmarks/run -prof gc` (JMH, 600 processes, a real spool). The first four rows are at `33bd5dd`, on a virtual machine of 8 cores whose
speed varied by half: the median and range of three runs of three forks. The rest, and 0.1.0, are from other days: the median and range of three forks at `00a534b`.

| call | target, ns | ns | 0.1.0 | bytes allocated |
| --- | --- | --- | --- | --- |
| direct: send, with nothing heard since the last | 25 | 6.0 (5.4-6.0) | 7.9 (7.8-8.5) | 0 |
| direct: receive that writes a record | 25, **missed** in two runs | 32 (25-34) | 32 (30-35) | 0 |
| flag change, of which about half is reading the clock | 60, **missed** in two runs | 65 (52-65) | 52 (51-54) | 0 |
| keyed flag change | 60, **missed** in two runs | 65 (59-74) | 63 (62-64) | 0 |
| vector, whole stamp: send | | 4,670 (4,660-4,780) | | under 1 |
| vector, whole stamp: receive with no news | | 7,020 (6,590-7,470) | | under 1 |
| vector, on a channel: send plus receive, with no change | | 49 (45-54) | | 0 |
| vector, on a channel: flag change plus send plus receive | | 805 (649-970) | | under 1 |
| a plain 600-entry vector clock, which records nothing: send | | 73 (71-76) | | 0 |
| the same: receive | | 235 (232-253) | | 0 |
| a Flight Recorder event | | 64 (60-166) | | 40 |
| an OpenTelemetry span | | 293 (280-329) | | 454 |

`measuring/benchmarks/run crowd` times calls from 64 busy threads on one probe and 3 cores (`a50d78f`, three runs). The target is 50 µs at p99.9.

| work between rounds of four calls | million calls/s | p50, µs | p99.9, µs |
| --- | --- | --- | --- |
| 20 µs | 0.5-0.6 | 0.2-0.4 | 4-7 |
| 2 µs | 1.4-3.3 | 0.2-0.6 | 5-16 |
| none | 2.3-2.9 | 0.2-0.3 | 9-12 |

The latency figures below are at `741101e`, and the others at `a50d78f`.

`measuring/benchmarks/run latency 20` times single calls from four threads, 198,000 a second for 20 s, with no shipper running. That
ends before the kernel writes the spool back. The target is 50 µs at p99.9.

| stamps | p50, ns | p99, µs | p99.9, µs | p99.99, µs | longest, ms |
| --- | --- | --- | --- | --- | --- |
| direct | 70-80 | 0.9-1.0 | 2.1-2.2 | 14-19 | 3.5-4.4 |
| vector, two processes | 100-110 | 1.1-1.3 | 2.7-2.9 | 45-56 | 1.3-4.3 |

`measuring/benchmarks/run closed-loop` saturates one thread with 200-byte requests and responses over loopback, and does no other work. It alternates
400 pairs of turns without and with direct stamps. The target is to lose at most 2%, which is **missed** when eight requests share a write.

| requests in a write | median loss, no shipper | with a shipper and a node |
| --- | --- | --- |
| 1 | 1.0-1.3% | 1.1-1.3% |
| 8 | 2.7-3.4% | 3.0-3.5% |

A process that wakes for a few messages pays more for each, as its caches are cold. With the quick compiler and emptied caches
(`measuring/benchmarks/run cold`), 25 receives take 4.6-5.2 µs, 25 sends 1.3-1.4 µs, and a lone flag change 1.8-1.9 µs.

`measuring/benchmarks/run memory` gives a probe's live heap and resident spool. The target is 4 MiB.

| stamps | 600 peers, 200 true keys | every table at its bound |
| --- | --- | --- |
| direct | 0.1 MiB | 2.8 MiB |
| vector | 0.2 MiB | 3.7 MiB |

A JVM also pays once for the classes, compiled code and thread that its probes share: 9.6 MiB in a program that has used nothing
else of the JDK. The journal has [what a worker of the standard load pays](probe-cost.md#memory), and
[the parts of the application's rise](probe-cost.md#a-fourth-attempt-one-object-and-no-late-compiling).
