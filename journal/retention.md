# Trimming history

[Freeing in place](freeing.md) and [layered counts](resuming.md) have since replaced the restarts and the count tables below.

## The problem

The standard load writes 4.3 MB a second to each node's store, and about half as much again to a checker's scratch file.
A weekend is over a terabyte a node. But every answer was a pure function of whole histories, and checkpoints were only caches.
Trimming takes that away, and must not change a match or cost a `never-held` when a node is lost.

## Options

| option | outcome |
| --- | --- |
| Make checkpoints durable, and trim behind the oldest | Not built. A checkpoint is the matcher's private layout, hundreds of MB, and changes with most tunings: an upgrade would become a gap. The scratch file would also need a collector for each of its structures |
| Cut every history at one Lamport time | Not built. It is consistent for free, but groups that never talk have clocks that drift apart, and the slowest would hold the rest back for ever |
| Drop receives, and keep all flag changes | Not built. Simple and exact, but the standard load's locks alone change 100,000 times a second |
| **A base: a consistent cut, a prelude for each history, and counts** | Chosen |

A prelude is in the history's own format, so the index, the matchers and the verifier read it with no new code. Passing over
the intervals that end in the cut is what re-arming a watch already did. A base depends on no checker's layout, and the scratch
file is bounded by throwing it away: a checker starts again at each base.

**Where bases live.** In the ledger's table, not beside the histories. That way copying, repair of a wiped node and the order
"base first, then trim" all come from Raft. The price is that each base goes through the log, to every node.

**Two ages.** With one base at the trim point, each checker would recheck a whole retention every time it started again. So a base is
made close behind the live edge, and history is trimmed only when that base has grown old.

**Interval numbers.** A part's number counts from the run's start, for any keys. A base stores, for each shape of part and each
binding, the true count less what the prelude shows. A key that occurs only under `NOT` has endless values, so they share one
count, and a key that was ever up stores its difference, by inclusion and exclusion.

**Freeing the bytes.** Java cannot punch a hole. A store copies what is kept to the same offsets of a new, sparse file. That writes each
kept byte two or three times more, and leaves the format, the checksums and repair as they were. Segment files would have changed all three.

## What it costs

Scale 0.2 for 75 s, alternately without a retention and with one of 40 s, on 32 cores with a load average of 100 to 250:

| pair | debugger cores, without and with | p50 ms | p99 ms |
| --- | --- | --- | --- |
| 1 | 0.78, 0.81 | 19, 28 | 72, 118 |
| 2 | 0.56 (the service fell behind), 0.89 | 32, 21 | 49,752, 431 |
| 3 | 0.76, 0.98 | 17, 78 | 121, 6,123 |

The noise is larger than the effect, but the two undisturbed runs without a retention both beat their partners. Scale 1 with a retention of
60 s gave right answers in 1.22 GiB resident on that machine, with a p99 of 26 s. It has not been run on a quiet one.

## What cannot be had

A process that starts with an empty clock and raises a watched flag at once is concurrent with the whole run, and its earliest
match is with someone's first interval. No trim is safe against that. So such a stranger is checked afterwards, and gives a gap
unless it had heard of all that was trimmed. Holding history for every process that might yet appear would never trim at all.

## Wrong guesses

- **A prelude is safe to match against as it is read.** It is true only at its end. The property test found a false alarm from a checker
  that had seen a flag's rise but not yet the records after it.
- **A lost history stays lost.** Its bytes may turn up after the receive that referred to them was trimmed. That was a false alarm too.
  Later, such a receive in a prelude stopped the next cut in the middle of that prelude. Only a run of eight times the usual seeds showed it.
- **A matcher that has caught up has dropped all it can.** While one part has no interval, dropping is put off for speed. A flag that was
  never true held everything, until the survey made the matcher drop first.
- **Only one base is made at a time.** The ledger first kept one draft, and a new maker displaced it. Twelve minutes into a soak on an
  overloaded machine, the second checker found the first overdue and began too. They displaced each other from then on, and a store grew from
  49 to 256 MiB in six minutes, with no word in `status`. Drafts now race, and `status` shows a failed try. No test of short runs had shown it.
- **Starting again at different times is enough.** At scale 1, on a machine loaded six times over, detections came up to 78 s late. The run
  was not repeated without a retention, so the cause is not proved; but on three machines of two cores, at 1.5M messages a second
  with a retention of 60 s and nodes failing, nearly every base stalled detections for 2 to 8 s, and up to 25 s around a lost node (0.7 s
  without a retention). Bases took about 5.8 MB/s of traffic there. A checker now starts again only while another keeps up. [A later run](load.md#on-many-machines) had no stalls, but also larger nodes and a longer retention.
  At half that load on one machine, no base stalled detections, with or without faults, until the machine was starved of CPU.
- **A checker that is not behind covers the run.** It may be level only with a store that is being repaired, or about to lose its base. Peers that
  did not answer counted as cover too. Reading the code showed all three; with CPU to spare, one run before the stricter rule and one after were alike,
  and the starved run was not repeated.
- **A process has appeared once its header has been read.** Its flags may come in the next batch, and a base made in between took it for
  a stranger. The property test had been written around this, by never delivering a header alone; the audit met it on a real cluster.
  Trimming now waits until the process declares a flag of the watch, has an event, ends, or has been seen alive for 10 s. Without that last
  bound, one idle process would hold all history for ever. The test delivers any prefix now, and fails without the fix.
- **A receive is in the history when it happens.** With `vector` stamps it is written at the next event, so a process whose flags never
  change holds back the watches that name it.

## A long pause

Pauses of 75 s had passed. With one of 600 s at the standard load and a retention of 120 s, detections stopped for 14 s on separate
machines, and for over 60 s on one busy machine. A paused process holds the cut back, but other histories still let it creep forward.
Each such base sent the checkers back to the start of the pause. One retention later the older base was dropped, from under the only
checker that still kept up.

Now a base must free four times what it leaves to be read again, unless that is slight. And the base of the only checker that keeps up is
dropped four retentions late at most. With a pause of 340 s, the longest delay of the run was then 376 ms. A factor of one was not enough on paper:
a base half way through a pause of fifteen minutes leaves more than the grace to catch up on.

## Disk on the previous engine

`soak --scale 0.1 --per-jvm 20 --pairs 0 --seed 4`, for 32 minutes with `--retain 120` (at `4521a38`, before a rebase) and for 38 without (at `08acd96`),
side by side, one run each (shared). Each cell is the most MiB that `du` found in any node's directory, looking every few seconds.

| minutes | store | checker's scratch | ledger | whole node | whole node, no retention |
| --- | --- | --- | --- | --- | --- |
| 0 to 4 | 79 | 19 | 23 | 105 | 162 |
| 4 to 8 | 84 | 23 | 49 | 140 | 274 |
| 8 to 12 | 83 | 26 | 78 | 168 | 384 |
| 12 to 16 | 82 | 26 | 109 | 211 | 489 |
| 16 to 20 | 88 | 35 | 154 | 245 | 605 |
| 20 to 24 | 90 | 32 | 157 | 242 | 687 |
| 24 to 28 | 81 | 27 | 174 | 270 | 764 |
| 28 to 32 | 82 | 27 | 173 | 265 | 880 |

The store and the scratch file are level from the start. The ledger rises until its log is first cut, and after that only as
coordinators lock accounts for the first time, which the load's 200,000 accounts bound. The debugger took 0.56 cores, against 0.53.
