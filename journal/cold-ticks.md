# What a tick costs a checker

**Problem.** [Windows](windows.md) left the checker at about 300 ns a message in a live node, against a roofline near 30. This is an attempt to close that gap by layout and by overlapping cache misses. Most of it failed.

## How to measure it

The same replay of the standard load, on the same virtual machine, took these times for each tick of 10 ms:

| between ticks | ms | spread of repeated runs |
| --- | --- | --- |
| nothing | 1.4 to 2.7 | a factor of two |
| 16 to 48 MB of other memory is written | 2.3 to 3.4 | 15% |
| **the thread sleeps for 8 ms**, as a node's does | 3.1 to 3.9 | 2% among JVMs that run side by side |

Only the last matches a live node, and only it is exact enough to show a gain of 5%. The first half of this work was steered by the second, and chased noise.
A core that has slept has lost more than its data cache: decoding alone, which reads its input in order, takes 0.17 ms when it is busy and 0.27 ms after a sleep.

## The floor for reading

A prototype of 40 lines read the same recording with flat arrays, no checks and no index of old history. Milliseconds for each tick of 15,000 receives and 1,500 events, after a sleep:

| the prototype | ms | at 10,030 processes, ns a message, with no sleep |
| --- | --- | --- |
| decodes, and lists the events | 0.27 | 11 |
| and stores receives in one dense log | 0.44 | |
| or stores them in a ring for each process | 0.50 | 24 |
| and also tells the senders, and stores events in rings | 0.75 to 0.96 | 61 |
| **the product** | 1.6 to 1.75 | 100 to 140 |

So searching the stored bytes in place could save at most 1.3 ms of the 3.7 that a tick takes, less what each search would then decode. It would give up the senders' lists, on which
hand-offs through queues depend. A dense log would save 0.06 ms.

## Against a search in place

The design's study skims the stored bytes and searches them backwards with no index, for the lock watch alone. Both ran warm, on one thread and the same recordings. Nanoseconds a message:

| recording | the study | the product, all watches |
| --- | --- | --- |
| standard | 28 | 137 |
| queued | about 610 | 190 |
| brokered | 32, and 42 ms for each detection's clocks: about 1,200 in all | 228 |

The search in place wins fivefold where a hand-off is a few messages long, and loses three to fivefold elsewhere. So the index stays, and the standard load pays for it.

## What was tried

| change | alone | kept |
| --- | --- | --- |
| Count calls in the first compiler, so that the second inlines small methods | 16% less | yes |
| Pending changes in one array, sorted by radix, in place of a list for each process and a heap; a search orders its heap only when it needs another turn; a change carries its last receive | 4 to 10% less at 600 processes, 25% at 10,030 | yes |
| [Landmarks](landmarks.md) | 5 to 25% less | yes |
| The second racer checks in rounds of 60 ms, not 25 | for 10 ms of history: 3.3 ms in rounds of 10, 2.7 at 20, 2.3 at 50, 2.1 at 80 | yes |
| A window grows only when a reader has missed an entry | no less time; 50 MiB less heap on `standard` | yes |
| Loading the rings ahead of the writes, which was there before | no gain | deleted |
| Loading both ends of many searches ahead, stage by stage | no gain on four recordings: the time only moved into the loading | deleted |
| One loop that decodes, stores and tells the sender, as in the prototype | 1.77 ms against 1.77 | no |
| Loading a history's table of peers ahead; no branch in its update | 3% of the reading | no |
| Senders' windows that never grow | no gain, and 5% more effort | no |
| Larger limits on inlining; the default compiler settings; the serial collector | none; 8% less for 12 s more of compiling; 3% less | no |

With the compiler's settings equal, a tick of the standard load went from 3.95 to 3.69 ms, and with them about a fifth was saved. What is left has no part above a tenth.
The cost follows the number of times that the checker wakes, and the number of processes that it then touches, more than anything that it does with them.
