# Threads that shared a probe slowed each other to a crawl

Found by the tester of `probes`, a model.

**Showed as** under 180,000 calls a second from 64 threads on 32 cores, with 6 to 8 calls in 100 over 1 ms.

**Cause.** A call gave way only once. After that it retried at once, as did dozens of others, and all of them helped the holder of the turn after 128 spins. They kept taking the cache lines that the winner needed.

**First fix.** A call gave way after every loss, for a random time that doubled up to a limit. On a loaded machine that kept up the whole rate. On 32 nearly idle cores the case
failed three plays of three: 5.2 to 5.7 million calls of 12, with 10 in 1,000 over 1 ms. Losers that sleep made 7 to 15 calls in 1,000 slow.

**Fix.** A call takes a `RightOfWay` before its attempt, and the others look at that one word, some tens of microseconds apart. So a loser no longer reads the winner's lines.
It is advisory: whoever sees the same holder three times takes it over, so a descheduled thread still holds up nobody. That replaces giving way.

On 32 idle cores the tester's program made the full 12 million calls in three runs of three, with 0.6 to 0.7 in 1,000 over 1 ms. Release 0.3.0, in turn with it, made 1.2 to 1.7 million, with 37 to 53 in 1,000.
That is within the promise, but not by much.

**Cost.** Two more atomic instructions in each call of a probe whose threads race, and [a longer p99.9 on three cores](../release-figures.md#what-the-fixes-since-030-cost). Vector stamps, and rare work with direct ones, still take a lock.

**Test.** `RightOfWayTest`, and `RacingTest` for a stalled thread. The build has none for the delay, which is a matter of time: `measuring/benchmarks/run crowd` measures it. Expected to fail: `LockedWriterTest`.

**Still open.** On another idle machine of 32 cores the case failed in all five plays, with 3.0 to 3.7 calls in 1,000 over 1 ms, at `e94c7925` and at `8fcfad48`. Why the machines differ is not known.

**Tried, and taken back: one call next in line.** Each waiter's look takes the holder's cache line, and can break into its burst. So only one waiter watched the holder, and let a short burst end first
(`measuring/experiments/next-in-line`). On 32 idle cores, three runs each, in calls of 1,000 that took over 1 ms at two million a second:

| design | slow calls |
| --- | --- |
| as it is | 0.3-1.4 |
| looks five times as often; a quarter as often | 4.4-4.8; 1.1-1.3 |
| a queue in order of arrival | 1.1-1.6 |
| next in line, looking every 10 spins; every 30 | 1.1-1.7; 0.4-0.5 |

That looked like a win, and did not repeat. On the next machine the last design had 0.4 to 1.0, against 0.3 to 1.0. In `measuring/benchmarks/run paced` its p99.9 was 150 to 190 µs at light loads, against 165 to 245,
and 0.9 to 1.1 ms at two million, against 0.8 to 0.9. The median call of threads that wake together rose from 2 to 18 µs.
A burst seems to cost about as much in cache misses as the rate leaves for it, so no order of waiting helps. A buffer for each thread would, at the price of a new spool format.
