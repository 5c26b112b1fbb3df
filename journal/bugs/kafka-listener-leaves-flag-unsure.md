# A Kafka listener that threw made `NOT owns` a false alarm

**How it showed.** A listener threw as it gave up all its partitions, and Kafka kept them. The flag was down until the next callback, so `NOT owns` matched, and `WITHIN 0ms` could miss an overlap.

**Cause.** A callback is [not told](kafka-wakeup-in-eager-revoke.md) whether Kafka will keep the partitions, and the flag had to be either up or down.

**Fix.** Before the flag falls, the process raises a [marker](../../docs/formats.md#caveats), which says that the flag may be true. A match in which that process has `NOT owns` is then a gap. The marker falls if the partitions turn out to have gone. While it is up, a watch with `owns` has a gap too.

**Not taken.** A third value for one key, until the next callback. It would be exact, but every matcher would have to know it, for a fault that a `catch` avoids.

**Cost.** For `NOT`, the caveat lasts for the rest of the run, and covers all of that process's partitions. A `wakeup` in an eager revocation leaves the consumer its assignment for a while, so `WITHIN 0ms` then ends `incomplete`, where it passed.

**Tests.** `CaveatsTest`, and `PartitionOwnershipTest.aPartitionThatItKeptWasNeverUnowned`, which was expected to fail.
