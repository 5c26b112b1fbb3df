# Thousands of `ALL` watches could not be added to a large roster in time

Found by the tester of `twins`, a model.

**How it showed.** One `ALL NOT leader@replica-*-of-shard-00017-*` for each of 10,000 shards, on a roster of 50,000, had no answer in 60 s. `cutwatch start` failed.

**Cause.** `WatchSizes` and the checker tried each glob on the whole roster, and the checker also searched it for each named process. The commands built a new
`RosterCheck` for each watch.

**Fix.** `GlobIndex` also lists a glob's matches. `WatchSizes` has one, and so has each run's index. A command has one `RosterCheck` for all its watches.

**Cost.** A checker keeps the index of a large roster while there is heap to spare. Globs with no rare text are still tried on the whole roster.

**Tests.** `WatchSizesTest.aGlobForEachShardDoesNotScanTheRosterEachTime`, `LargeRunsTest.watchesDoNotEachGoThroughTheRoster`.
