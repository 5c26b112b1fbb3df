# Gauges

## The problem

Users fear that one number passes another: a collector's safe point passes a feed's checkpoint, or a queue passes its limit. With flags alone they had to compare in the program, which
cannot be done across processes. A watch on numbers had to hold 100,000 changes a second, with values that never repeat, at 1.5 times the cost of the lock watch at most.

## In the history

| option | why not |
| --- | --- |
| new types of record for a set and a clear | each of a dozen readers has to learn them, and one that does not miscounts positions |
| a key for each value, as in `checkpoint[orders,140]` | two events for a change, with a moment of no value between, and a row in the index for each value |
| **a raise that carries a value**, on a flag that is true while there is one | chosen. The decoder returns the raise, so every reader stayed right |

The flag's name ends in ` (gauge)`. With one name for both, `depth@p > 100` on a program that has only the flag `depth` would end `never-held`. Now it ends `incomplete`, and names the gauge.

In Java a gauge always takes the probe's lock. Racing calls replace a word that never has the same value twice, and a gauge's value can come again.

## Within a process

A comparison becomes a derived flag, so counts, outages, scouts and the bases' counts needed no second version. Three things were not plain.

- **One event changes several flags.** From 0 to 20, `n > 5` and `n > 10` both rise. If the first were proposed before the second was in the index, `n@a > 5 AND NOT n@a > 10` would match. So proposals queue until the event is done.
- **One reference has many subjects**, as in `applied[$s]@p > commit@p`. Its row keeps the ranges of the values that pass and that fail. Only a change that crosses one visits the subjects.
- **A prelude cannot keep a subset of the values.** An interval's start must stay where it was, or `FOR` is misjudged. But when one gauge chases another, any two values that never stood together may fail the comparison.
  Keeping the extremes fails for the same reason. So a prelude marks where values are left out, and a comparison keeps its state until both gauges are known again.

`a[$x]@p > b[$y]@p` is refused. It would need a flag for each pair of keys.

## Between two processes

Each value is an interval, and the matches no longer have a least one. Trying the pairs is quadratic if the processes seldom talk.

Changes are taken in causal order, so a new value need only look back. Among a rival's values that would match, the last ends last: if that precedes the new value, all do.
A Fenwick tree of ranges over blocks of 16 values finds it, or under `=` a hash table. A correct program thus costs one search and at most one question of causality for each rival.

A collector has thousands of rivals. It keeps a tree with the range that each has left, so that a change visits only the feeds that it has passed. Where both sides are many and their ranges overlap, as in `n@$a > n@$b` over a thousand processes, a change still visits each.

Which match to report cannot be decided without waiting. With the matches (1, 2) and (2, 1), one checker may have read only the first, and another only the second. Lamport time would wait for ever for an idle process.
So, as for `AT LEAST`, the first by the wall clock is taken, and a shipper's sighting ends the wait. A doubtful match waits too. At first it left its gap at once, and late history could then show a match that came first.

## Figures

`measuring/benchmarks/tokens 10 1500 3 "limit feeds shards"` replays 600 processes with 100,000 changes and about a million messages a second. These figures are from three cores of a busy, shared machine.

| form | µs of CPU a change, with its ten messages, in three rounds | median, over the lock's |
| --- | --- | --- |
| `lock` | 12.5, 9.7, 7.6 | 1 |
| `limit` | 9.3, 11.0, 6.8 | 0.96 |
| `feeds` | 10.8, 14.1, 9.9 | 1.12 |
| `shards` | 16.0, 14.3, 12.4 | 1.48 |

The goal is 1.5. `shards` has no margin: its last round took 1.64 times the lock's.

| step | effect |
| --- | --- |
| ruling out a leaf's old values whenever it had no sought one | wrong guess. `=` needs it, and there it cut counted work from 6.7M to 1.3M in the test with 400 feeds. But done with full searches, for every relation, it asked many questions whose answer is no: `feeds` had an effort of 250 a message. Now only `=` does it, by quick searches, and `feeds` has 8.1 |
| fetching a batch's tracks, groups and last blocks together | `shards` went from about 1.6 to about 1.1 times the lock's CPU time, in single runs |

## Sides that can change places

`term@$a = term@$b` reported each pair twice, since an instance's id told the left side from the right. The oracle did the same, so it took a second judge, written apart from both, to see it.

Hashing both sides alike was not enough. Whichever binding came first was then decided, and the least one was reported. With a retention, a base's count was looked up under the wrong side, and the interval number was too low.
With a third process, two checkers could also choose different cuts. So only the least binding's way round is decided. The shared id still lets one detection settle both.

## Spellings within a process

`g[$x,$y]@a = g[$y,$x]@a` also reported each match twice, as the keys `1,2` and `2,1` of one derived flag. The kind is wider than `=`.
`g@$p < h@$p + 1 AND h@$q > g@$q - 1` has two flags that say the same, and `g[$k] = h[$k]` says what `g[1] = h[1]` does for one key. Of 20 scripted watches, 14 failed.

| option | outcome |
| --- | --- |
| one flag for all spellings | not built: whether two agree can depend on the key |
| hash what a term means into the id | not built: a base's count would again be looked up under the wrong spelling, and two shares would each own the instance |
| **decide only the least binding's spelling** | chosen. Each spelling is proposed anyway, so ids, bases and shares stay as they are |

`Synonyms` gives one meaning to these and to mirrored sides, since a binding can be the least under each kind alone and not under both. Only a watch that has one form twice, or a form that is its own mirror, pays for the search.
`verify` judges one detection under its own binding, and needed no change. The generator had never drawn two spellings; seeds from `Scenarios.WITH_SYNONYMS` do.

## Left to do

Values that overlap and match, while another term is false, cost a proposal for each change and rival. With eight rivals that was six times a lock's change in counted work, though still linear.
The interval numbers of a part with flags beside a paired gauge are counted in one turn.
A watch names 16 doubtful matches at most. When a comparison has more, which of them are named can depend on when the histories arrived. The cuts agree. `ScoutsTest#stampsAreMissing` fails on this with `-Dseed=9000000000035`.
No generator puts a gauge beside `HOLDS` or `TWICE`. `GaugeWatchesTest` has one case of each.
