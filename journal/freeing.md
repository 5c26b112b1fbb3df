# Freeing a checker's state in place

This replaces the successors of [resuming](resuming.md).

## The problem

`--retain 30` cost 48 to 51% more CPU, against an aim of 10. At each base a second checker started from the base, replayed the history since, and took over.
A profile showed that this was under half of the cost. In cores, on the standard load, with 1.32 for the run without a retention:

| | with successors | freeing in place | and one pass, a shared survey | and fewer large bases |
| --- | --- | --- | --- | --- |
| making bases | 0.165 | 0.134 | 0.064 | 0.063 |
| asking checkers what they need | 0.046 | 0.027 | 0.012 | under 0.008 |
| copying live keys | | not separated | 0.009 | under 0.008 |
| the whole soak, with and without a retention | 1.96, 1.32 | 1.63, 1.20 | 1.53, 1.36 | 1.37, 1.22 |

The last pair is the medians of three alternating runs. The others are one run each, on the same machine of 8 cores. The checker and the store changed between the columns too, so compare within a column.

## Options

| option | outcome |
| --- | --- |
| Restart each watch, not the checker, at a base | Not built. It still replays from the cut to the live edge, and that is as long as making the base took: a tenth of the history. The old watch must run beside it meanwhile |
| Sweep the keys, with free lists | Not built. Each dead key would cost a write to a random page of the hash table, and keys that never repeat are all dead |
| Two generations of keys, copied on first use | Not built. Every lookup needs a barrier. A generation can go only once the cut has passed all of it, and the last events of an ended process are often never in a cut |
| **An incremental copying collector, in allocation order** | Chosen. It reads the old keys sequentially, and copies the few that are alive. Addresses only rise, so one watermark removes all dead keys from the hash table with no write. Closed pending instances and a gate's overlaps use free lists |

**Two bases, not one.** The index goes by the oldest base, and each watch by the newest that covers it. A late watch and `explain` need all kept history, and
used to get a successor and a side index for it. Now both use the live index, and the rule that kept a base for the only checker that keeps up went too.
Strangers must be judged by the newest base: a cut never goes back, so a process that is new since then can hold nothing in it.

The price: a checker with no snapshot anywhere reads one to two retentions, not half of one. And the next base after a late watch must reach the newest cut, since keys below that are gone.

**Whole counts.** A base used to count what its preludes did not show, so a number depended on which prelude the checker had read. Format 3 counts all intervals that start in the cut,
and a track counts from the floor. That also spared counting each prelude down again. Older bases are read by replaying the prelude, until the next base.

**One pass.** The first pass only found the cut. All records up to one Lamport time are a consistent cut, and the checker knows such a time. It offers that cut if the run has no damage or loss, if no watch is late (that cut never passes the newest base in an idle history),
and if the largest cut would free at most an eighth more. The quicker first pass that took the time as a hint was deleted. Numeric keys are counted without making their text.

**The survey.** Its pause was 600 cone searches in one call, repeated for each shard of each watch. The searches are now shared, and sliced. The longest pause fell from 182 ms to 6 to 15 ms, which includes changing the bases.

**Preludes under `NOT`.** The last fall of every key stays in the prelude, since a detection gives the start of its interval. Sharing segments of preludes among bases was not built: the maker needs the flags that are up,
so it would read them all anyway. Instead a base waits for four times as much new history as its preludes have, which bounds the cost by what changed, and the disk by five times the preludes.
The collector waits in the same way, for twice what it last copied.

## What is left

Making a base costs 40 ns a message: 9 to skip receives, 7 to decode events, 15 to count intervals, and the rest to read and write. Raft and RocksDB take about half as much again, for 11 bytes a count.
Neither falls as the rest of the node gets cheaper. Packing numeric keys would save a third of the bytes.

A table of keys that outgrows memory costs a page read and a page write for each new key. With nothing to free, three nodes on one disk fell behind at 50,000 new keys a second.

## Wrong guesses

- **A cursor can say whether it has passed a cut.** It looked at its next event, which read trimmed history. After a restore it would have seen the new prelude, and said yes wrongly. It now compares positions.
- **A part with no table of counts had no count to keep.** A prelude can show an interval that never was, since it drops earlier changes of one flag and not of another. The next base counted that.
  Four times the usual seeds showed it.
- **A checker that starts at a base has the answers of one that ran through.** A property that compares the two found one difference, older than this work: an instance that had
  matched in the cut could still bring the gap of an unseen death.
- **Ended processes cost nothing under a retention.** Each new process was compared with every history in the base. At 30,000, delay was 2 to 14 s. One point that follows the whole cut now serves as a witness for the others.
- **A transfer may take any time.** Its donor reused no page, yet stored a snapshot every 30 s, and grew by 1.3 GB each time. It now stores none until the transfer ends.
- **The collector leaks.** Scratch grew by 300 bytes for each key, for ever. The benchmark's giver never heard from its taker, so the cut was rightly held back.

## Earlier pairs with and without a retention

These are from virtual machines of 8 cores, and `long-run` from one of 4. Each is one run unless it says otherwise. Every answer was right.

`soak --transport memory --pairs 0 --seed 7`, with `--retain 30` and without, in turn:

| warm-up and window | cores with | cores without | p50 and p99 with, ms | without |
| --- | --- | --- | --- | --- |
| 45 s, 90 s | 1.39, 1.37, 1.34 | 1.37, 1.17, 1.22 | 15-16, 25-26 | 15-19, 23-33 |
| 120 s, 150 s | 1.39, 1.34 | 1.24, 1.23 | 16-18, 26-34 | 16, 26 |

By the medians of all five pairs, a retention costs 11% more CPU. That **misses** the target of under 10%.
