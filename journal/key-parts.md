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
