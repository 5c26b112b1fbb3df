# Each racer leads half

**Problem.** A burst of the fleet brings 8.5M records in a second, and a racer on four cores took in 5.4 to 6.8M. Both racers matched everything, the second just behind the first.
So the p99 was 0.4 to 0.7 s on one machine, and [1.4 s on several](where-the-time-goes.md#with-one-way-of-reading). A quiet tick took the first racer 25 ms too.

**Result.** The p99 is 0.12 to 0.22 s on one machine, but most of that gain is from cheaper matching. With that, leading all gives 0.21 to 0.28 s. **The target of 100 ms is still missed.**

## The design

| question | answer |
| --- | --- |
| What is divided? | The shards, into even and odd. A key's bucket and a hash of a watch's name give the parity, so racers agree whatever their threads |
| What if they do not agree? | As when only one has the memory to divide a watch. Some keys are then trailed by both, and come 0.1 s later. No answer depends on it |
| When does the other half run? | At most every 80 ms, after a pause of 15 ms. The partner has then committed its matches, so they are not proved twice. After 160 ms, any pause will do |
| What if history comes meanwhile? | The round is [recalled](no-barrier.md) |
| Where does a burst wait? | In the index's pages, which grow for it. The matchers scan them afterwards |
| And a lasting overload? | After 3 s, or once the pages would be lost, all shards go together until they are level |
| And a failure? | The rounds cover for it at once. Within a second the racer hears of it, and leads all |
| How is it tested? | The property tests and the simulation draw what a checker leads, change that as it runs, and interrupt its rounds |

It replaces the second racer's held batches, and its patience for the first one's commits.

## Live

`soak --shape fleet --retain 60 --warm-up 30 --seconds 30 --seed 4104`, on 32 idle cores with no TLS. Each of six nodes was pinned to four cores. Each figure is one run, and every answer was right.
**The two groups did not take turns, and the second also has an hour's changes to the index and the matchers.**

| build | shippers | nodes' cores | delay in ms at 50, 99 and 100% |
| --- | --- | --- | --- |
| `cecf1d87` | 30 | 4.4; 4.2 | 71, 575, 660; 73, 399, 822 |
| the same | 300 | 4.8 | 88, 726, 848 |
| the same, `--spread 2` | 30 | 5.2 | 64, 216, 516 |
| the same, `--spread 3` | 30 | 7.3; 6.5 | 67, 328, 489; 66, 221, 434 |
| **leading half** | 30 | **3.4** | **61, 196, 349** |
| the same | 150 | 3.6 | 66, 207, 293 |

Later, one build took turns with itself, twice each, with 30 shippers. In the first row one racer led all, and the other trailed with all. The ranges overlap, and two runs are too few to be sure.

| | nodes' cores | delay in ms at 50, 99 and 100% | plants over 100 ms |
| --- | --- | --- | --- |
| one racer leads all | 3.8; 3.4 | 64, 280, 338; 64, 214, 300 | 12; 12% |
| **each leads half** | 3.5; 3.3 | 60, 224, 318; 60, 120, 209 | 8; 5% |

The worst delays were mostly in the first burst that was measured, about 40 s after the nodes started.

So spreading buys the same delay with one to three more cores, since each further node reads the whole run. The fleet stays whole.
On separate machines, one build with this change still had bursts of 0.7 to 1.4 s. Those machines take about twice as long for a message, so the half that is led is too much for them.

## Alone, in a replay

One checker on four cores got the fleet's recording at its own pace, with the idle time skipped. Its trailing half was told that all matches were committed. These are single runs of 35 s after 20, on a busy machine.

| it leads | effort a record | CPU, ns a record | a tick's work at the median, ms: quiet; burst | from the last start to the finding at 50 and 99%, ms |
| --- | --- | --- | --- | --- |
| all | 6.2 | 375 | 17; 90 | 46; 113 |
| the even half | 5.9 | 366 | 9; 38 | 43; 99 |
| the odd half | 5.8 | 323 | 9; 32 | 39; 85 |

**A wrong guess.** The long rounds were to save much CPU. But the second racer had those already, and the pair only shares the proofs more evenly.

## The longest shard

The pool of 676 watches has four parts, so a racer leads two. They shared their shards with a part of every other divided watch. These are counts of effort over the steps of the replay's bursts, one run each.

| the pool | the longest shard's part of a step | verdict |
| --- | --- | --- |
| four parts, beside the divided watches | 43 and 44% | |
| eight parts | 33% | No: it doubles the members' parts, for which snapshots, surveys and `status` pay |
| **four parts, beside the whole watches** | **37%** | Chosen. Its time was not told from the noise |

Steps with no input were suspected too, but they take 0.5% of the replay's time.

## Two rules that had not been timed

| rule | with it | without | verdict |
| --- | --- | --- | --- |
| A racer waits up to 15 ms for the rest of a tick's pages. The fleet with 150 shippers, one run each: the racers' cores; p99 | 2.70; 207 | 2.81; 508 | It stays, on thin evidence |
| A racer that restarts stays out for 30 s. The standard load in memory with 30 shippers and `--faults nodes`, two seeds side by side: cores; p99; longest | 3.41, 2.83; 143, 187; 346, 363 | 3.19, 2.91; 139, 155; 295, 396 | Deleted |

Beside a fault that gives 8,000 detections a second, a cheap watch had a p99 of 135 and 115 ms, and the flood one of 0.77 and 0.66 s. In the flood's first seconds they reached 0.6 and 2.4 s.

## What stands in the way

- **A burst's tick takes about 47 ms, on only two cores of four.** Shards are 29 of those, and the longest of each step is half of their work. Encoding takes 9, and taking in 9.
- **The trailing half catches up by scans,** at about half as much effort again. Its pending changes would take 160 bytes each. It could take them from the pages a pass at a time, if it knew what had been ready at that pass.
- **The checker's thread still stops for upkeep.** In a replay of the fleet, beginning a snapshot took 34 to 79 ms. A survey took 0.7 to 1.4 s, in slices of up to 73 ms. Both now wait for a burst to end, which was not timed alone.
- **A checker that is behind uses 60% of eight cores** on `big`. Of 61 ns a record, 14 are on its own thread, and 9 of those copy pieces for each history. The batch of shards and encoding is 83% full.
- **A shard that waits for a disk or a store still holds up its step.** In the live fleet, reads of the store took at most 21 ms of any second that was looked at, so [views](no-barrier.md#what-is-left) were not built.
  After hosts had been cut off on separate machines, though, all four threads of a racer waited for old blocks in 11 of 20 samples. So each millisecond of such waits now brings in a spare thread. That was not timed.
- **A run near a share's capacity is not split.** 10,030 processes at 8M messages a second, on six nodes of four cores, were 1 to 2 s behind after 40 s, and gaining.
- **A split still comes too late.** At 12M, that run was split in three 22 s after its start, though the rule now needs only 8. Why was not traced. The heirs took over 43 s later, and plants were still at least 15 s late.
  It was stopped before its verdicts. With `--spread 3`, its median was 0.4 s and its p99 2.2. Three shares read only 1.4 times as fast as the load, so any backlog lasts. A run would have to be split by its rate, before it has one.
