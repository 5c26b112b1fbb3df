# The probe's cost in a process that is mostly asleep

## Problem

JMH put a send and a receive at about 7 and 25 ns. Yet on the standard load the probe raised the service's CPU by 1.7 to 2.1
cores, 1.1 µs a message, and the whole debugger may use two. The aim was 0.4 core. **It was not reached:** the probe's own
share fell by a third, to what would be about 0.6 core at scale 1, and the rise has other parts besides.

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
`benchmarks/run cold`, as the range of four runs, each made alongside the first row's.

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

`soak`'s own figure could not show the gain on that machine. At scale 0.2, over three pairs, it was 0.20 core before (0.16 to 0.27),
and 0.07 (0.06 to 0.37) and 0.32 (0.16 to 0.57) after. It also holds two things that are not the cost of a call:

- The quick compiler is still at work 8 s after the start, on paths as rare as a block's end. In the window its thread had 1.3 to 2.7%
  of the service thread's samples more with the library. A longer `--warm-up` should remove that.
- The nodes are busy only in the runs with the library, and share the machine's caches. In one pair the samples grew by 16% in all, but
  by only 6% against unchanged code. Other work on the machine may explain that as well.

A worker's first answer to `sample` loads and compiles code, and that fell inside both windows. It now comes in the warm-up.

## Memory

A worker's private resident memory was 3,988 KiB higher with a probe (medians of 120 and 240 workers), though a probe in ordinary use holds
about 120 KiB of heap. `SecureRandom` was part of the difference. Reading `/dev/urandom` directly brought it to 3,286 KiB.
