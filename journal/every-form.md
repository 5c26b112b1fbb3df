# A bound for every form

## The problem

Eight watches had been mended one at a time, each after a tester, a model, had found it far behind. No other form of the manual had been timed.
So `measuring/benchmarks/forms` got a correct program for each recipe and form, and plays it through one checker in nine shapes:
60 processes; ten times the processes, the keys or the age; and 600 processes with three hot keys, no chatter, a lag of 0.5 s between two regions, pages of 2 s, or five restarts a second.

Most forms cost 30 to 150 of effort a change in every shape. The worst are below. Each goes through a sweep, or builds all parts of an `ALL NOT`.
Counted effort for each change, with 2,000 operations a second and 100 other messages a second from each process. A play was given up after 3 s of CPU.

| form | before: 60 processes | 600 | after: 60 | 600 |
| --- | --- | --- | --- | --- |
| `epoch@$a != epoch@$b AND serving@$a AND serving@$b` | given up | given up | 97 | 88 |
| `AT LEAST 3 NOT up@* AND testing@driver` | 2,323 | given up | 703 | 703 |
| `wanted[$k]@$a AND ALL NOT owns[$k]@* FOR 3s` | 215, and given up with age | given up | 155 | 155 |
| `committed[$t]@$a AND ALL NOT prepared[$t]@*` | 592 | 4,419 | 122 | 116 |
| `AT LEAST 1 write[$k]@* AND AT LEAST 1 read[$k]@*` | 478, and given up with age | 3,885 | 102 | 114 |
| `AT LEAST 3 HOLDS writing[*]@* AND frozen@backup` | 1,058 | 3,645 | 79 | 204 |
| `AT LEAST 10 depth@* > 100 FOR 10s` | 390 | 1,990 | 117 | 127 |
| `AT LEAST 1 NOT up@* AND testing@driver FOR 5s` | 110 | 501 | 68 | 69 |
| `term[$k]@$a = term[$k]@$b AND leader[$k]@$a AND leader[$k]@$b` | 228 | 237 | 50 | 53 |

## The five kinds, and what mends each

Each row above is mended by one of these alone, so the table also gives each change's own gain.

1. **A value that cannot match because its flag is down.** Old and new epochs overlap on every pair of processes, and only `serving` rules them out. So each round proposed 180,000 pairs.
   Flags on a side's process and key are now its `Guards`: a value ends when one falls, and a guard's rise counts as a new value. The barrier then works as for any gauge.
2. **A count that looks at every process for each start.** `Suppliers` asks each term for its few recent intervals instead. A raised flag has those in its key's `Succession`, and so have the lanes of holds.
   A negated one had nothing, so `NonHolders` sets aside the processes that have long been up, and looks for an antichain among the rest.
3. **A count under `FOR`.** A newcomer is still open, so nothing rules it out, and its instance was swept at every step. It now sleeps until some process has been seen `FOR` later,
   or until it has had as many proposals as there are processes, which pay for the sweep and keep it short. Under `AT MOST`, the holders that arrive meanwhile refute it with no sweep.
4. **Holds that are over their count for good,** as readers are, while another term rules the match out. Linking them into chains was all in vain, and each no is a long search. At twice the count, such a key's cover stops.
5. **`ALL NOT` beside a second variable.** `Owners` filed an instance under its key alone. It now files each under the key and its other terms, and a change visits all of its key.

## Deaths and restarts

These were the next worst, once the shape with restarts was added. Under `AT MOST`, each was proposed for every key, and a holder with any later restart was no use as a witness, even in a backlog.
With 600 processes and five restarts a second, `committed[$t]@$a AND AT MOST 1 prepared[$t]@*` is given up within 3 s of the run, and the same count of copies under `FOR` within 1 s. That was [mended later](#restarts-again).

- A death proposes only the keys that it had raised.
- The same for a restart took those two to 119 and 224 a change, but **missed a match**, and was taken out. The argument was that a flag which stays down across a restart matches nothing new, or is still pending.
  The likely flaw: a sweep of several turns judges by the index as it is now, and so sees the interval before the restart end, but takes its starts from the index as it was, and so never tries the one after.
  Only the restart's own proposal made up for that. One scenario of `NameOutagesTest` showed it, in 2% of the orders in which its history can arrive, and that is now a test of its own.
- A holder is a witness until its restart has been taken, which is then a newcomer of its own.
- At a run's end, all workers exit with their keys, and each key needed a sweep of about 15 ms. A sleeper is now refuted once a named process's flag has ended too soon for it.

## Restarts again

The flaw above was the real one. A sweep that goes on in a later turn now goes back to any split that the index has taken since it began. Without that line, the same scenario of `NameOutagesTest` fails again.

The argument had two more holes, so these still propose every key:

- Under `WITHIN`, `WHILE ALIVE` or `since`, time spent dead can rule the old interval out. The restart then really makes a new match, for a key that its process never had. `PartitionsTest` fails if that is ignored.
- A watch that has passed over an undecidable match has closed its instance.

Counted effort for each change, among 600 processes:

| form | no restarts | five a second: before | after |
| --- | --- | --- | --- |
| `wanted[$k]@$a AND AT MOST 1 owns[$k]@*` | 44 | 187 | 44 |
| the same under `FOR 3s` | 222 | given up | 224 |
| `committed[$t]@$a AND AT MOST 1 prepared[$t]@*` | 119 | given up | 119 |

## Three more of the known issues

| what | cause and cure | effort for each change: before; after |
| --- | --- | --- |
| `ALL NOT` with a second key variable, or with parts, among 600 | `Owners` refused these from caution. It need refuse only where the same flag is negated with two keys | given up; 155 |
| `AT LEAST` behind a backlog, with a match that waits, among 3, 60 and 600 | Each rise asked every process whether it could bring an earlier match. Among over eight, it now asks the key's rivals first. Doing so among fewer too cost twice as much, and failed `SlowWatchesTest` | 100, 349, 2,715; 100, 180, 180 |
| a full pool of 200 permits, where a process often has two | Not changed. From a server, a change costs 58. Passed on by third processes it counts 1,700, against 87 for `HOLDS`, but takes only 7 to 11 µs against 5. The second permit is not in the watch's intervals, so the manual states the cost | |

Pages of 20 s cost no other count more than 2.4 times what pages of 20 ms do, but for `ALL waiting[$k]`, at four times.

## Noes that can be done without

Across a lag, a no takes a scan of the whole lag. With 20,000 keys and lags of 0.3 and 3 s, a pool of three permits for each key was given up at the longer lag. Its cover now asks only the quick way while it has room, and a change costs 53.
`AT MOST` now first tries the holders that are plainly followed, which took the commit's quorum from 955 and given up to 164 and 216.

## One sweep

`PairSweep` and `PairDecider` repeated `Sweep` and `QuotaDecider`. Now `SweepDecider` keeps the pending instances of both, and `Sweep` takes the starts of both.
Each kind has only its own way to try a start as the last, and to report. A comparison thereby got the sleep under `FOR`, and both ask a long question again in a later turn.

A comparison as a mere filter on a count's candidates was not built. A selection compares each pair of candidates, where a comparison seeks the other side's intervals by value.

`PrefixCover` stays. Its linking is eight lines, and the rest feeds it starts in the wall clock's order, which `ChainCover` would need too.

## On real nodes

Three nodes and the load shared eight cores of a busy machine, for one play of each row. Every answer was right. The second watch has its own flag, and five matches a second.

| load | messages a second | p99 | the second watch's | cores of the nodes |
| --- | --- | --- | --- | --- |
| 50,000 files a second, 5 s of lag | 1,560,000 | 0.28 s | 0.56 s | 2.8 |
| 50,000 writes a second between freezes | 1,440,000 | 0.11 s | 0.12 s | 1.7 |
| up to 50 schema changes a second | 1,490,000 | 0.14 s | 0.09 s | 1.4 |
| 50,000 fenced writes a second on three keys | 1,440,000 | 0.37 s | 0.48 s | 2.6 |
| 10,000 files a second, 30 s of lag | 320,000 | 0.20 s | 0.45 s | 1.3 |
| 5,000 partitions that move | 290,000 | 0.81 s | 0.17 s | 0.9 |

A hung holder, with 8,000 detections a second, had a p99 of 30, 31 and 3.6 s in three plays, and 16 s on the code before these changes. An idle machine had given 1.0 s.
A detection takes about 70 µs in one thread, but a racer used 300 µs and more. The guess is that the code stays long in the profiling tier, where four threads share its counters. That was not shown.

## What failed, and wrong guesses

- **Fewer questions for a cover that is far over its count** took the holds of kind 4 from 3,317 to only 2,265. The one question that was left was the costly no.
- **Dropping the rule that puts a leak's sweeps off,** as the look at other terms seemed to replace it. A leak under a bare count then took ten times the effort for four times the holds.
- **Moving the barrier of non-holders once they were more than the count.** Under `AT MOST 30` of 600 they never are, and a change cost 15,257. It now moves once they are more than the last newcomer needed.
- **Refuting a sleeper only when it is next tried.** Across a lag, a key had often moved again by then: 7,792 a change. A later fall now first refutes the earlier ones, which took it to 483.

## What is left

- A newcomer that has not heard of the barrier of a negated count looks at every process. Across a lag of 0.5 s, a change costs about 17,000.
- A new process still proposes every key of a count with `NOT` or `AT MOST`. A holder that has a namesake is no witness.
- A proof across a lag scans all that both regions received since the last such proof. Stopping its forward side once the cone had borrowed a scan took the longest from 2.0 to 1.7 million of effort, with the same CPU time, and was dropped.
- A deadlock's waiter asks about each holder of its row of which it has not heard, and among more processes news takes longer.

## Three loads on real processes

The loads ran side by side, each on ten cores of an idle machine, and the builds took turns three times. Every answer was right. Figures are p99 in seconds, and those in brackets are of runs that lost CPU to the machine's host.

| load | `2463798b` | `91938919` |
| --- | --- | --- |
| one fault that gives 8,000 detections a second | (15.3); 0.32; 0.30 | (3.1); 0.29; (1.9) |
| 5,000 partitions that must have owners | (0.78); 0.69; 0.70 | (0.72); 0.68; (0.80) |
| consumers that lag by 30 s | 0.11; 0.08; 0.06 | 0.09; 0.07; 0.10 |
| a cheap watch beside those | 0.26; 0.19; 0.13 | 0.27; 0.28; 0.32 |

So these three gained nothing, and the last row is worse. The flood keeps up only while it has its cores.

## At the full rate, and for ten minutes

`bcd25bdd`, one play of each row, with three nodes and the load on eight cores that ran nothing else. No play had a false alarm, and each that ended missed nothing.

| load | messages a second | p99 | the second watch's | cores of the nodes |
| --- | --- | --- | --- | --- |
| 10,000 lock hand-offs a second | 320,000 | 0.10 s | 0.10 s | 0.5 |
| 10,000 files a second, 30 s of lag | 320,000 | 0.09 s | **0.17 s** | 0.7 |
| a hung holder, 8,000 detections a second | 320,000 | 0.29 s | 0.09 s | 3.6 |
| 5,000 partitions, 1,000 moves a second | 1,460,000 | 0.21 s | 0.07 s | 0.7 |
| a full pool of 200, 25,000 turns a second | 1,490,000 | 0.25 s | 0.07 s | 1.2 |
| the same with `HOLDS` | 1,490,000 | 0.21 s | 0.04 s | 1.0 |
| a deadlock watch, up to 10,000 transactions a second | 1,490,000 | 0.05 s | 0.04 s | 1.3 |
| 50,000 files a second, 5 s of lag | 1,580,000 | 0.09 s | **0.21 s** | 1.5 |
| a hung holder, about 18,000 detections a second | 1,580,000 | **28 s, with half unfound** | 0.10 s | 5.9 |

The second watch misses its 0.15 s where its own proofs cross the lag. Before [those were mended](lagging-hops.md#proofs-across-the-lag), plays on three and four cores had 0.83 and 0.22 s. The last row was not profiled.

The deadlock watch was also played for ten minutes, at 110,000 messages a second on three cores. Its p99 was 0.05 s. From the second minute on, the nodes took 0.47 to 0.56 cores, and the last minute was the cheapest but one.
