# Two Kafka clusters with the same group and topic share one key

Found by the tester of the clients, a model.

**How it showed.** One service in two regions was reported with itself.

**Cause.** The key has no cluster.

**Fix.** None: this is open. A flag for each cluster avoids it.

**Not taken.** The cluster's id in the key. As with [Curator's chroots](curator-chroots-share-one-key.md), a watch that names a documented key, or joins it with a program's own, would go wrong with no sign. And an owner that could not learn the id in time would have another key than its rivals, which is a false `never-held`.

**Cost.** None.

**Test.** `FalseOwnersTest.ownersOfOneGroupAndTopicInTwoClustersDoNotOverlap` is expected to fail.
