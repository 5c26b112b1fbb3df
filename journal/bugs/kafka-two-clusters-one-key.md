# Two Kafka clusters with the same group and topic share one key

Found by the tester of the clients, a model.

**How it showed.** One service in two regions was reported with itself.

**Cause.** The key has no cluster.

**Fix.** An owner declares a [marker](../../docs/formats.md#caveats) with its group, its topic and the cluster's id. `CaveatCheck` turns a match into a gap if its processes name two clusters for one topic. Owners of one cluster are still reported. A watch with `NOT owns` has a gap too, since an owner in one cluster would hide that the other has none.

**Not taken.**

- The cluster's id in the key. A watch that names a documented key, or joins it with a program's own, would go wrong with no sign. And an owner that could not learn the id in time would have another key than its rivals, which is a false `never-held`.
- The id in the note of the rise. A detection has only the note of each process's latest start, and a trimmed hold has none.
- A new record. The marker needs no new version of the format, and bases already keep it.

**Cost.** One more call when the admin client connects. The match is a gap where the right answer is `never-held`. An owner whose admin client has never reached its cluster names none, and can still be reported. That has the records of one cluster whose first answer is slow, and a gap there would cost such an owner all its true matches.

**Tests.** `CaveatsTest`, and `FalseOwnersTest.ownersOfOneGroupAndTopicInTwoClustersAreAGap`, which was expected to fail.
