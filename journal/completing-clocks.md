# Completing the clocks

**Problem.** A `direct` stamp carries one entry, so the checker must work out for itself whether an
end precedes a start. That must be exact, in bounded memory, and ahead of the live rate on every shape.

## The ways

| way | what it does |
| --- | --- |
| product | searches back from the start, newest first, never below the end's Lamport time or behind a summary (`Cone`). In front of that, `Handoffs` tries an earlier answer for the pair, then the chain of last messages |
| cone | the same without `Handoffs` |
| search | the backward search alone: no summaries, witnesses or shortcuts |
| landmarks | every 10 ms, one sweep back and one forward from a hub in each group. What they do not settle goes to *search* |
| replay | replays every receive with a column for each process, and keeps the last 20 ms of clocks |
| cut | advances one complete cut over every record, for each key or for the whole watch |

## The race

`measuring/experiments/clocks/run` at cba8a3d. Each shape is 10 simulated seconds of 600 processes (13 to 16
million messages), except *wide*: 0.6 s of 10,000 (16 million). Every way got the same questions,
shipment by shipment, and **no way gave a wrong answer**. The lock answers are known from the
simulation; those of the `ALL` watch are *cut*'s.

Figures are ns of the thread's CPU a message, as the range of three alternating runs in fresh JVMs
(Java 17, 1 GiB heap). A run failed after 30 s of CPU. The 32-core AMD EPYC was shared and busy, so
a difference of less than a third means little. At 1.5M messages/s, one core is 667 ns a message.

The rivals keep all receives in the heap with 32-bit times. They have no flag events, disk,
checkpoints or account of missing history, all of which the product's figures include.

**Lock handoffs**: 219,000 to 504,000 questions. For the planted overlaps (400, or 24 on *wide*) the
answer is no.

| reading and answering | mesh | groups | late | silent | keys | wide |
| --- | --- | --- | --- | --- | --- | --- |
| product | 98-112 | 76-91 | 104-110 | 121-133 | 123-138 | 217-276 |
| cone | 143-175 | 78-104 | 162-201 | 143-181 | 124-170 | 310-353 |
| search | 81-117 | 52-58 | 109-143 | out of time | 89-107 | 135-144 |
| landmarks | 117-150 | 71-75 | 108-127 | 90-100 | 139-196 | 218-317 |
| replay | 1,193-1,449 | 889-1,045 | 1,355-1,406 | 1,128-1,413 | 1,236-1,479 | out of heap |
| cut, out of time after | 12-15% | 63-68% | 11-12% | 13-16% | 4-6% | 7-8% |

| answering alone | mesh | groups | late | silent | keys | wide |
| --- | --- | --- | --- | --- | --- | --- |
| product | 14-16 | 13-16 | 15-16 | 31-39 | 21-24 | 37-43 |
| cone | 59-70 | 24-32 | 65-81 | 63-83 | 32-46 | 113-126 |
| search | 40-50 | 23-28 | 45-60 | out of time | 28-30 | 58-61 |
| landmarks, less their sweeps | 13-15 | 9 | 13-17 | 13-14 | 28-35 | 28-40 |

**`ALL idle@*`**: 63,000 to 75,000 questions, about one in ten answered no. Landmarks did not run,
since they answer for one start, not for a cut. Answering alone is in brackets.

| | mesh | groups | late | silent | keys | wide |
| --- | --- | --- | --- | --- | --- | --- |
| product | 104-114 (20-23) | 96-117 (33-39) | 124-138 (23-26) | 100-121 (21-26) | 144-152 (26-27) | 304-376 (89-99) |
| cut | 44-73 (9-12) | 37-42 (9-11) | 67-82 (12) | 52-75 (11-13) | 67-113 (13-17) | 95-143 (28-35) |
| search | 56-134 (18-30) | 45-70 (21-32) | 55-108 (17-25) | 57-69 (19-22) | 91-103 (24-26) | 113-139 (49-60) |
| replay | 1,105-1,607 | 972-1,091 | 1,309-1,409 | 1,275-1,347 | 1,201-1,559 | out of heap |

**Live heap** at the end, in MiB, over both kinds of question.

| | 600 processes | wide | grows with |
| --- | --- | --- | --- |
| product | 142-158 | 326 | nothing past its 256 MiB of caches but page tables, and 4 bytes for each pair of processes that has talked |
| search | 177-215 | 295-304 | 12 bytes a message |
| cut (`ALL`) | 154-186 | 270-304 | the same; for locks, also 13 bytes a process for each key |
| landmarks | 162-200 | 295-302 | the same, and up to 16 bytes a process for each landmark |
| replay | 249-264 | over 1,024 | the same, and its clocks with the square of the processes |

## Choice

The product's way stays. Only it and landmarks kept up on the locks of every shape, and only it has
bounded memory. It is not the fastest everywhere:

- *Search* ties or wins where causes are near, by cheaper reading. It stopped dead on *silent* when
  the old keys were taken over, since each of those questions goes back through the whole run.
- *Landmarks* lead on *silent*, and are about level elsewhere. Their sweeps touch each record twice,
  whether or not a watch asks, they need a hub for each group, and they still need the search.
- *Cut* answers the `ALL` watch in a half to a third of the time, which would save 10 to 25 ns a
  message, or 60 on *wide*. But it reads every record again for each watch, even one whose flags never
  move. A cut for watches over most of the processes is the one gain that was left.
- *Replay* is too slow for the live rate, and its first shipment on *wide* does not fit.

Reading is about two thirds or more of the product's time. A profile on *mesh* had no line with over
17 of 253 samples, so there is no one thing left to fix.

## What went wrong

These are of the whole checker, with 600 processes and 30 simulated seconds, on a busy machine.

- Summaries bound how far back one history is read, but not how many are. *Silent* did not finish in
  60 s. A *witness* is whoever heard a silent process's last word, and is easy to find. With
  witnesses it took 16 s of CPU.
- Each history's dependency vector was first kept up in the heap. That ran out of 1 GiB on *wide*
  (10,000 processes), so summaries are now made from the blocks.
- Looking up a receive's sender missed the processor's cache, and that line was 19% of the profile.
  Sweeping the peer table into the cache before each chunk cut it to 5%.

We also expected *late* to break *replay*, which keeps no old clocks. It did not: a very late message
is old news to its receiver, and is skipped. One that was news would stop it. Messages here are at
most 10 s late; an hour was not run.
