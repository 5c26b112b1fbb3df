# Hops that lag

**Problem.** Producers announce written files on a topic, and consumers are seconds behind. Nothing fresher flows that way. Under
`writing[$k]@$a AND reading[$k]@$b`, with 600 processes, release 0.5.0 stopped at the first lagged key, and held up every other watch.
A profile had 85% in one cone search.

Both sides of the [quick search](searching-from-both-ends.md) rank by the time that is left. So the backward side floods the consumers' recent chatter,
the forward side floods the producers', and neither reaches the one old message. The cone then scans all that the consumers heard during the lag, for each key.

**Choice.** Three changes, of which none can change an answer.

1. `PromptSearch` goes back along the chains that skip the fewest records. A process acts on a message soon after it came, however long that was on its way.
   It takes turns with the quick search, and gets more steps and an earlier start while it is the one that finds the chains.
2. A cone that has scanned for 512 turns leaves its clock, and how far down that is whole, in `ScannedPasts`. A later cone that reaches its point skips that part.
   All shards share the last eight. This is for proofs, which need a clock's exact entry, and for the chains that are not prompt.
3. A cone yields after 200,000 of effort (`Patience`). It then says no, and its caller knows that. A newcomer takes the no as it is, which only proposes an instance.
   The elimination and a narrow proof ask again in a later turn, and the cone goes on where it stopped.

Counted effort for each change, in one process, with the services of `LaggingHopsEffortTest`. They have 150 processes, each with 500 messages a second.

| | lag of 0.5 s | lag of 5 s |
| --- | --- | --- |
| hand-offs, without the prompt search | 462 | 8,709 |
| the same, with pauses of up to 20 ms at each hop | 589 | 6,598 |
| proofs across the topic, without shared scans | 186 | 342 |

With both, each figure at 5 s is under 1.5 times that at 0.5 s, which the test requires. With 600 processes, 10,000 files a second and a lag of 5 s,
a change costs 341, or 346 without shared scans. Without the prompt search, the first lagged second was not through after half a minute.
So the prompt search is nearly all of the gain.

Giving it more steps while it wins took a change from about 250 to 109, and from over 1,000 to 509 with pauses of up to 40 ms. Those runs differ in their rates too.
Consumers that take batches of 20 or of 200 cost about 750 for each change.

On three nodes with 600 processes, 320,000 messages and 10,000 files a second, all on eight cores. Each row is one run, of 40 or 90 s.
The second watch has its own flag, but many of its matches pair a producer with a consumer, so their proofs cross the lag too.

| p99 of the delay | the watch on files | the second watch |
| --- | --- | --- |
| lag of 5 s, before proofs yielded | 0.16 s | 0.18 s |
| lag of 5 s | 0.05 s | 0.12 s |
| lag of 30 s, before proofs yielded | 0.32 s | 0.33 s |
| lag of 30 s | 0.08 s | 0.30 s |

## What failed, and wrong guesses

- **A paused scan in place of the one that it was built on.** Once proofs yielded, a scan that had hardly begun replaced a deep one, and proofs read the whole lag again.
  With a profiler on, the second watch then had a p99 of 1.3 s. A scan now replaces another only once it has got beyond that one's point.
- **Prompt steps for every slow question.** They decode old blocks, and an early version doubled the time of `ManyHoldersTest`. So the search lives on credit:
  it earns a quarter of what cones cost, and a usual cone's cost for each chain that it finds. Where cones are cheap it soon has none.
- **A long cone is rarer than it seemed.** At the newest records, a history whose senders are all in the cone already is skipped whole. So the cost appears only once a checker is a little behind,
  and then puts it further behind. A test has to read in large pages to see it.
- **Silent chatter.** A process with no event yet has no news, so its messages leave no record. The first test services had no traffic for that reason.
- **Yielding by an exception** was not built. Hazards keep caches, which it would leave half written.

## Proofs across the lag

A profile of the second watch's proofs had two wastes. The table has the CPU time and effort of such a proof, as the mean of 37, in one process with 600 others and a lag of 12 s. Each row ran once.

| | ms | longest | effort |
| --- | --- | --- | --- |
| before | 18.8 | 37 | 666,000 |
| the look at a process's peers begins with the one that last had news. It passed all 400 consumers before the first producer | 12.3 | 26 | 666,000 |
| beyond 30,000 of effort, the forward side gets a sixteenth of the work, and not half | 10.4 | 23 | 481,000 |

With a lag of 300 s, `cecf1d87`, which has neither, was played for ten minutes at 120,000 messages a second, on three cores that also ran builds. All 5,988 matches were found, with a p99 of 0.11 s, and 0.17 s for the second watch.
The nodes took 0.33 to 0.38 cores until the first lagged file came, and 0.67 to 0.76 after.

## Limits

- Searches can evict each other's cones, so each pause lets the next search go on for 256 longer, until the shard is idle. That ensures an end, at the price of longer turns under lasting overload.
- The sweeps of counts, holds and gauges, and the hazards, still finish each search that they begin.

