# After 90 s, most of the fleet's new keys cost a page of disk

Found by profiling a fleet for 140 s. Earlier profiles and replays had mostly ended before that.

**How it showed.** Fetching scratch pages took the two racers 0.02 cores in the first minute, and 0.34 after 100 s. New keys come with the traffic, so much of that fell in the bursts.

**Cause.** A hash table got [filters and inboxes](../waiting-keys.md) only at 32 MiB, a size that was chosen for one table with a whole checker's cache. The fleet's request keys are divided among eight shards.
Each has about 11 MiB of cache, and at about 90 s each table doubles to 16 MiB.

**Fix.** A table gets them when it takes over half of what its own pager can have. [The figures](../steady-fleet.md) are with those of the other changes.

**Test.** `ScratchTest.aHashIndexThatOutgrowsASmallCacheFetchesFewPagesForItsNewEntries`, which fetched 31,192 pages before, and may fetch 12,666.
