# Costing the same at any age

## The problem

A checker's page table was in the heap, and was copied at each checkpoint: pauses of 150 to 900 ms, and no heap left in hour 9. A hash table
doubled in one step. Removed watches kept their pages. Each base rewrote every key ever held, and each checker restarted at it while its
partner covered. A loan had to be copied whole before any checking, and lapsed if the lender took a checkpoint. Any exception erased the checkpoint.

## One mechanism, or two

| option | outcome |
| --- | --- |
| Only snapshots, copied like a stream | Not built. They are the matchers' layout, so an upgrade would become a gap. Late watches and `verify` need preludes anyway |
| Only bases | Not built. A paused process holds the cut back for hours, and a run with no retention needs exact clocks |
| **Bases are durable, snapshots are a cache** | Chosen. Loans, the rules of who restarts when, and the restart itself are gone |

## The page table

| option | outcome |
| --- | --- |
| Two fixed slots for each page, and no table | Not built. A snapshot in progress or in transfer needs a third, and a damaged slot cannot be told from a torn one |
| A log of segments | Not built. It needs a cleaner, which copies most when a hash table outgrows memory |
| **A copy-on-write radix tree, with checksums in the parents** | Chosen. One changed page of 10,000 writes three pages, and a state of under 100 bytes |

Nothing newer reaches the disk until a snapshot's pages and nodes have, so there is only ever one tree. Each watch has its own, with a file of
its own past 256 KiB, since Java cannot punch a hole. A transfer only stops the reuse of older slots, so it may take any time, and pages are fetched as they are touched.

## Freeing what is behind the cut

[Freeing in place](freeing.md) has since replaced the successor.

| option | outcome |
| --- | --- |
| Collect each structure in place | Not built. Every matcher would need a collector, and parts with several terms would still need the base's counts. It would save only the reading of the seconds between the cut and the live edge |
| **A successor from the base catches up beside the checker, and takes over** | Chosen. It is a copying collector whose live set is the base. It also serves late watches, and any spread |

The counts are a log-structured merge tree, whose layers bases share. After 20,000 keys, twenty bases of 200 keys each write less than the first did.

## What it costs

`measuring/benchmarks/long-run` loops a recording of the standard load through one checker, on one thread. Costs are the thread's CPU time, in ns a message.
Each is one run. The machine's load average swung between 25 and 290 on 32 cores, which moved the cost of the same work by a factor of two, so the rows show no trend in CPU either way.
The heap includes the recording. The first period includes the compiler. The run with no retention was of a slightly earlier checker.

| retention | period ends, min | checking | snapshots | bases | step p99.9, ms | longest pause to save or survey, ms | heap, MiB | scratch, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| none | 10 | 141 | 2.9 | 0 | 7.5 | 25.9 | 689 | 819 |
| none | 20 | 154 | 4.2 | 0 | 7.7 | 2.5 | 696 | 1,610 |
| none | 30 | 144 | 4.5 | 0 | 7.2 | 2.6 | 712 | 2,433 |
| none | 40 | 175 | 5.1 | 0 | 8.5 | 3.5 | 714 | 3,257 |
| none | 50 | 269 | 7.4 | 0 | 14.8 | 5.2 | 725 | 4,034 |
| none | 60 | 259 | 7.0 | 0 | 13.4 | 3.4 | 722 | 4,909 |
| none | 70 | 193 | 5.9 | 0 | 10.0 | 3.2 | 726 | 5,822 |
| none | 80 | 211 | 6.0 | 0 | 10.4 | 3.1 | 723 | 6,688 |
| none | 90 | 240 | 6.7 | 0 | 10.8 | 3.8 | 725 | 7,495 |
| 10 min | 10 | 208 | 2.8 | 52 | 8.2 | 31.4 | 269 | 423 |
| 10 min | 20 | 206 | 2.8 | 62 | 7.8 | 182.3 | 405 | 423 |
| 10 min | 30 | 238 | 2.9 | 63 | 8.6 | 147.5 | 366 | 425 |
| 5 min, new keys in each lap | 5 | 213 | 2.2 | 70 | 8.6 | 20.6 | 330 | 269 |
| 5 min, new keys in each lap | 10 | 245 | 2.2 | 68 | 8.6 | 62.7 | 334 | 269 |
| 5 min, new keys in each lap | 15 | 274 | 2.4 | 84 | 9.5 | 110.1 | 334 | 270 |
| 5 min, new keys in each lap | 20 | 335 | 2.4 | 83 | 11.4 | 173.1 | 392 | 263 |

With no retention, the saved state rose from 222 to 327 KiB in 80 minutes. With new keys, bases wrote 139 to 320 MiB in each five minutes, merges included.

`soak --scale 0.2 --seconds 90`, with `--retain 30` and without, side by side at a load average over 110: 1.52 and 1.33 cores, p50 29 and 29 ms,
p99 381 and 181 ms. The difference in p99 was in the commit, and was not traced. At scale 0.5 and a load average of up to 290 both fell behind, the one with
a retention far more: p50 32 s against 3.6, on 1.95 cores against 1.56. A checker that is behind now gets no successor; that run was not repeated.

So a retention still costs about 15%, where the aim was 10.

## Wrong guesses

- **Making a base is cheap beside checking.** It took 102 to 114 ns a message, beside the checker's 196. Two fifths went into keeping 600 histories in step for the cut.
  The checker now hints at a time up to which each can be read alone, which the maker verifies, and receives are skipped in batches: 63 to 78 ns, beside 132 to 170.
  What is left is flat. The first of the two passes is a quarter, and could go if the checker gave the cut's offsets.
- **The survey's pause is the completing of one cone.** Bounding that took the longest from 250 to 182 ms. The rest is probably its search from each process.
  It is not sliced. The racer that trails is asked first.
- **A receive matters only for order.** It also shows that its process was alive. A base dropped it before the death was known, and the earliest match
  of a `WITHIN` watch was then passed over, with a gap. The property test had been loosened to allow that. The cut now stays behind the last sighting.
