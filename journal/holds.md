# Holds, `TWICE` and `AT MOST`

A flag belonged to its process, so no watch saw two threads with one lock, six pods under a quota of five, or a payment that one worker settled twice.

## The records

| option | why not, or why |
| --- | --- |
| A record for each hold, beside the flag's own | A correct lock would write four events where it wrote two |
| A second flag, whose key has the holder | It needs no new reader. But its keys are text, which Go would have to allocate, and they go to another shard than the flag's |
| The rise is the first hold, and the fall the last end. Others repeat the raise, with a number | Chosen. A lock that never overlaps in one process writes the same bytes as before, and readers of flags already ignore a repeated raise |

I had thought that every reader ignored it. The counts of terms did not: a checker that started from a base said 1 where another said 3.

A probe remembers only 32,768 true keys, and records a repeated `set` of a forgotten one. A program that sets `settled[p]` and never lowers it gets there in seconds, so the checker must tell a repeat from a second hold by itself.
After a gap it cannot, for a key that the process has had before, and counts nothing. Nor does `TWICE` count what a probe raises again at the end of a gap.

## Matching

The sweep of `AT LEAST` already chooses one match, waits for late processes, and knows doubts, clocks, scouts and bases. It needs each source's intervals in a row.
So each process's holds of a key are dealt into lanes, and a lane is a source. Under `TWICE` a lane has one hold with no end.

The fast paths in front of that sweep go by process, in the turns, the log, the join and its plan. I did not teach them lanes. A term with holds has a table of its own, which links a key's holds into chains.
That repeats the idea of `ChainCover`, and one of the two should go. With no join, the instances are the crowded keys, which is why one term must have every variable.

The figures are counted effort for each message, with 600 processes, 100,000 changes and a million messages a second. The plain lock watch has 6.5.
`measuring/benchmarks/tokens 20 1500 3 "holds permits twice replicas"` gives them.

| load | step | effort |
| --- | --- | --- |
| a lock, with 40 matches a second | every waiting match listed all 600 processes at each step | 26.4 |
| | it first asks the process that was last behind | 11.4 |
| | only processes that have held the key are sources | 6.9 |
| ten permits, each passed on by way of a third process | augmenting paths of at most 256 questions. A few failed, and each failure on a hot key starts sweeps | no end in minutes |
| | no such limit, and only the latest hold of a chain that fits is tried, since no earlier one can do better | 322 |
| | short paths and quick searches first; a tail that a landmark shows needs no search; a process's own tail is no longer preferred | 23.8 |

`AT LEAST 11` without `HOLDS` did not get through four seconds of that last load in thirty, until [its cover was mended](passed-permits.md).

`AT MOST n` is `AT LEAST m-n NOT`, under which every fall looks at all `m` processes. Its dual is cheap: a start that follows `n + 1` standing rises completes no match.
Where replicas move, a start has often heard only of a holder that has since been relieved. Those few went to the sweep, and the effort was 16.7. Once each holder inherited the rises of the last two that it relieved, it was 7.8.
Read literally, a replica that moved to another host would be two processes without the flag, and raise a false alarm. So a name counts once.

Samples of one checker's own threads over 12 s, on a shared and overloaded machine, were 1,673 for the plain lock, 1,747 for holds, 1,424 for `TWICE` and 2,627 for the replicas.
The process's CPU time, with the compiler's, ranged from 1.1 to 1.8 times the lock's for holds, 0.9 to 1.6 for `TWICE` and 1.4 to 2.0 for the permits, and was 1.6 for the replicas.

Three real nodes on the same machine, in one run each, took 32.3 s of CPU for the lock, 34.4 for holds, 30.8 for `TWICE` and 34.5 for the replicas.

## What `TWICE` keeps

Any key may come again, so nothing less than one entry for each key will do.

| where, with a retention | why not, or why |
| --- | --- |
| The history, by holding back the trim | That is no retention |
| The preludes | Each base writes them whole, and a checker holds them in its heap |
| The counts of intervals, looked up at each new key | They are forgotten, lack the hold's place, and would cost a read of the ledger for each payment |
| A table among those counts that is never forgotten, and is read once | Chosen. Bases share and merge its layers. A running checker has its own table, and never reads this one |

An entry has a hash in place of the key's text. The second hold brings the text, so while a key waits for the watch's other terms, that hold is not trimmed.

## What is left

- A key's log goes into lanes whole when it is first crowded. That is done in slices, but under `[*]` with no retention it delays the first detection in step with the run's length.
- Each change looks at every tail of its key, so a count in the thousands is slow.
- `AT MOST n NOT` has no fast path.
- The diagram gives each further hold of a process a row of its own, but does not line its ends up with that process's events.
- `verify` calls a `TWICE` detection unproven if its first hold has been trimmed.
