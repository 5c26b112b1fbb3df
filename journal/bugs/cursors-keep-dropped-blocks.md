# Resting cursors keep blocks that the cache has dropped

Found by a model that tested memory, with `soak --shape churning`: a node with 320 MiB ran out of heap as a run of 18,000 histories finished.
`--scale 8 --rate 100000 --seconds 60 --pairs 0` shows it in 90 s, with 21,350 histories.

**Cause.** A roster that comes at the finish starts an `ALL` watch on old history. Each term's `EventCursor` kept the window of the block that it stood in,
about 20 KiB, after the `BlockCache` had dropped that block and stopped counting it. In the heap dump, 3,791 of them held 73 MiB.
Any wide watch that was added late or fell behind did the same.

**Fix.** A cursor copies up to 15 events out of a block, 640 bytes and their keys' texts, and lets go of those at the end of the history.
No other reader keeps a block's window. The same load now ends with all answers right.

**Cost.** A watch that is behind looks its block up once in 15 events, and decodes it again if the cache has dropped it. That was not timed.

**Test.** `ManyHistoriesTest.aWatchThatIsAddedLateKeepsNoBlockOfEachHistory`.
