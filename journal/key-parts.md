# Keys with parts

## The problem

`writing[$k,$x]@$a AND wrote[$k,$y]@$b AND $x < $y` has keys that never repeat, and `wrote` may stay raised for good. The join had one way to choose a key that it did not know: go through all that each process holds.
With n tokens that is n² pairs, for a program with no bug. And each key cost a row, a table of holders and a track in the key index, about 250 bytes, where a lock's turn takes 8.

## Options

| option | why not |
| --- | --- |
| Keep only the greatest token of each account | It answers "is there a newer `wrote`?", but not the other half: a new `wrote` must be compared with every older `writing` that it may overlap. And each pair is an instance with a detection of its own |
| A matcher of its own for this form | `NOT`, `ALL`, `AT LEAST`, the clauses, doubts, scouts and retention would each be written twice |
| One barrier for each account, as a lock's holders have | Replicas that mark `wrote` and never talk do not follow each other's barrier, and each would go through all tokens |
| A mark for "all before this has ended" | One writer that is killed in its write stops every such mark for good, and the run is quadratic from there |
| Route changes by their first part, so that shards can divide the watch | It moves the keys of watches that bind a whole key with commas, and `eu,123` would put all of those in one bucket |

None of these was built. They fell to the counter-examples above.

## The choice

The join stays, and gets one more kind of choice. A **family** lists the intervals whose keys agree in the known parts, in the order of their rises. A search goes through it newest first.

- Each entry has the greatest token so far, so "is there a newer one?" ends at the first entry.
- A search that rules out a stretch for one reason leaves a **skip** on its newest entry. For an order or `!=`, the skip has the least and greatest value. For ended intervals, it has a point that follows all their ends, and their latest deadline.
  A later search tests the skip in place of the stretch. Skips cover stretches and not prefixes, so a stuck writer or a huge early token costs one more visit.
- An interval whose token is about its family's greatest stays out of the key index. A binary search finds its entry when it falls, or when an instance asks for its track.
- A rise is screened on its parts as numbers and words. Only one that finds something becomes text, and goes to the join.

A base counts the intervals of each local part. With two such terms on one process it would have paired all raised keys, so it looks them up by shared parts and by order too.

## Wrong guesses

- One skip was to hold both a range of values and a point. Then the newest token, which its own `wrote` rules out by value, spoils the skip for the next token, and every search goes to the start. A skip now has one reason.
- The skip's point was always the searcher's own start. Two replicas that never talk then fail each other's skips, and a "no" is the costly answer: 2.9 times a lock's counted work for each change.
  After a failure, searches now use the newest end of the stretch if that plainly follows the rest: 1.6 times. That takes a second question, so it is not done where no skip fails.
  That figure depends on how Lamport times happen to order the replicas' events: under `AT LEAST 2` it is 1.1, and 2.2 once each write has three more events of other flags.
- Each family was a list of chunks that double. An account with over 64 tokens then keeps a page of its own in memory. With 25,000 accounts and 64 MiB, a change took 5.4 us, against a lock's 2.5.
  With the newest four entries in the family's row, and older ones in pages that all fill in order, it takes 3.6.
- A comparison between two processes' gauges set each new key against all keys of its account, and 40,000 tokens were not done after 40 s. Where conjuncts compare the two keys, it now asks the family for its rivals.
- The generated scenarios were thought to cover the families. Theirs are short, so `LongFamiliesTest` was added. It fails if a skip is taken unasked, if the window is ignored, or if an end is not passed on to an entry's copy.

## Figures

All are from a machine with about twice as many busy threads as cores, at 100,000 changes a second. Equal runs differed by up to a factor of two.

| | lock | tokens, both flags lowered | `wrote` stays raised | a log on five replicas |
| --- | --- | --- | --- | --- |
| counted work for each change, with no other messages | 70 | 57 | 64 | 50 |
| us elapsed for each change, likewise, as first built | 2.0 | 3.5 | 3.9 | |
| the same, once families were prefetched | 1.9 | 3.1 | 3.2 | 2.6 |
| us of CPU for each change, among 1.5M messages a second, three runs | 6.8, 7.5, 8.3 | 9.4, 9.6, 15.6 | 10.0, 13.5, 15.1 | 7.4, 8.6, 15.8 |
| cores of three live nodes, for 8 processes, 5,000 accounts and no other messages, one run | 0.63 | 0.87 | 1.02 | |
| the same with a retention of 10 s | 0.80 | 1.35 | 2.04 | |

`measuring/benchmarks/tokens 60 0` makes the first three rows' runs, and `measuring/benchmarks/tokens 15 2500` the fourth.

The floor is one question of causality for each write, as a lock has for each turn, and that is met: it is an eighth of the time. The rest of the difference is that these keys are text where the lock's are numbers,
that an interval takes 56 bytes where a turn takes 8, and a tenth for counting the rises that fit each term. That count stays, since a watch with the wrong number of parts would otherwise look as if its terms held all the time.

A retention adds more than it does for a lock. That was not profiled, but a base counts each key, and writes each raised one into a prelude, under any watch on keys that never repeat.
