# A checker that falls behind on over three nodes may not catch up

Open. Seen in measurements of twelve small nodes, which [shards](../shards.md#small-nodes) has with what was tried. They have not been repeated since.

**Cause.** A node keeps the bytes that belong on other nodes only in its `Mirror`'s cache. Once a backlog outgrows that, each search that looks back
waits for another node again, and the run can grow faster than it is read.

**Not tried.** Keeping fetched bytes on disk until the checker has passed them. It would take up to the backlog's size from a disk that the store and the ledger need,
and a slow disk must not stop the cache from dropping its older half. Whether it would let twelve small nodes catch up can only be told by measuring them again.

**Test.** `MirrorTest.aBacklogThatOutgrowsTheCacheIsFetchedOnce` counts the requests, and is expected to fail. It shows the repeated fetch, not a whole cluster that falls behind.
