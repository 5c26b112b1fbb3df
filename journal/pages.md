# Pages and streams

The problem: the store did work for each history at each tick, on one thread. At 10,030 processes that thread took
0.86 to 0.99 of a core, though shipping had been slowed to 144 ms. It also synced a file for each history, and a
node that checked a run kept all of it. This replaces the layout of [data-path.md](data-path.md).

All figures are from a 32-core machine that other work held at a load of 70 to 110, in JVMs 15 to 30 s old.
Caches were cold at every tick, so they are high, and they compare only within a table.

## Streams confirm, and histories repair

| option | what decided it |
| --- | --- |
| copy streams for ever, with identical files on all stores | a trim, or a damaged block, makes the files differ. One history that is held back would keep every file. Not built |
| a store vouches for a page only once it has all earlier bytes | one history that is lost for good would stop all others of its stream. Not built |
| **chosen:** a stream exists only until its pages are confirmed. Confirmed bytes are facts about histories, which may have holes | a store that returns skips to the present and confirms at once. An outage, damage, a move and an upgrade are all a hole, which one mechanism fills |

Stores repeat where each stream stands every 100 ms, and name it in full each time. So no lost message matters, and an idle stream can be forgotten.

Streams are placed by the top six bits of their histories' ids, and not by host. A history's stores then follow from its id, which the
verifying of a leave, a mirror's reads and the conversion of old stores all need. The price is 64 places in all, and two streams for most hosts of 600 processes.

A piece's header is 11 bytes, where slots on a link made it 7. In return a page needs no other to be understood, in the log or on a mirror.

## Finding old bytes with a heap that does not grow

Merging segments without end would bound their directories, but writes a two-hour run five times and needs twice its disk. A directory for each segment in the heap
grows by 70 MB a day. Instead the heap has one span for each history and outage, and a read bisects the span's segments, starting where the last read ended.

## What went wrong

- **Stores alone counted copies.** With no node checking, a confirmation then took two ticks of 100 ms, and the shipper's window became its limit: a simulated run took 3.4 s for 2.5.
  The shipper now counts two stores itself, and hears after each 512 KiB.
- **A mirror's unconfirmed pages counted against its memory for shippers.** It stopped reading the very link that would have confirmed them. The simulation found the deadlock.
- **Archiving four ended spools a tick** fell behind 670 endings a second, since the backlog made ticks longer, and ran out of file handles at 30,000. A batch now takes 16 ticks whatever its size.
- **A mirror's lengths in one array**, in place of five objects for each history, gained nothing that this machine could show.
- Freeing an ended spool in place needs a hole punched, which Java 17 cannot do, and would leave its name in the directory. Hence the archive.

## 10,030 processes

One host replays 43 MB/s from memory to three stores over TLS, two of which mirror the run. The tick is 10 ms: a million pieces a second. It leaves out the spools.

| stage | roofline | measured, in cores |
| --- | --- | --- |
| shipper: build pages, encrypt 55 MB/s three times | 0.1 | 0.45 |
| a mirroring store's thread: decrypt, check, hand on | 0.05 | 0.25 |
| the third store's thread | 0.03 | 0.14 |
| log: checksum, write, sync | 0.03 | 0.08 a store |
| transposing | 0.02 | 0.09 a store |
| writing and merging segments | 0.06 | 0.18 a store |
| all | 0.56 | 2.1 |

The rooflines are estimates, at 0.5 ns a byte for each pass and 20 ns a piece. A page's oldest byte was p50 23 and p99 122 ms old when it was handed on.
The disk held 1.005 bytes for each byte of history. One thread read random stretches at 100 to 140 MB/s in reads of 4 KiB, and 500 to 590 MB/s in reads of 64 KiB.

## The standard load

`DataPathLoad 600 1 3 1500000 15`, with both versions running at the same time. Two stores mirror the run.

| | store format 1, tick of 12 ms | pages, tick of 5 ms | roofline |
| --- | --- | --- | --- |
| shipper's thread | 0.12 | 0.24 | 0.02: three cache misses a piece, overlapped |
| a mirroring store's thread | 0.14 | 0.15 | 0.01 |
| its log | 0.06 | 0.09 | 0.02: 200 syncs a second |
| the third store, all threads but the compiler's | 0.09 | 0.11 | 0.01 |
| all, with compilers | 0.74 | 1.05 | 0.1 |
| age of a batch's oldest byte, p50 and p99 | 17 and 26 ms | 8 and 19 ms | 6 ms |
| a store's peak resident memory | 330 MB | 240 MB | |

An earlier pair gave 0.56 and 0.70 cores. So a tick costs about 0.6 of what it did, but there are 2.4 times as many, and the target of 0.25 cores is missed.
The shipper's largest cost is the first load from each spool's header, and then from its bytes: misses of the cache and the TLB, which do not overlap.
The stores' profile is flat, and a third of it is the kernel waking threads. Letting the compiler inline more took the shipper's thread from 0.25 to 0.22, and cost 19 MB.
Not tried: a loop that only prefetches the headers; syncing on the store's own thread. The tick was then [raced](shapes.md#the-tick), and is 10 ms. Both were [built later](tick-cost.md).

## Ended processes

100,000 processes opened and ended at 670 a second beside one shipper, on a file system in memory. All were stored and listed. The shipper's thread took 0.5 to 0.9 ms for each,
the same in the last ten thousand as in the first, with under 800 files open. Their spools ended at 425 MB, where they would have taken 27 GB.
