# A failed Raft server never finished stopping

Found by a model while it checked the fixes of `storage`, once in about 400 random faults on three nodes.

**How it showed.** After two disks had been full, one node waited for good in Ratis's `close`, and so never voted again.

**Cause.** Not known for certain: only the waiting thread was recorded, and it did not happen again. Ratis's source shows two ways. It joins its cache's thread while holding a lock that
this thread may be waiting for. And it waits for the state machine to reach the last commit, which never happens if that failed before it took up a received snapshot, or fails to read the log.

**Fix.** A received snapshot is published with no step that can fail. Any wait of `close` is interrupted after 10 s, and logged with its place.

**Cost.** If Ratis fails to read its log just while it stops, that thread spins until the process ends.

**Test.** `VoterTest.itClosesThoughAThreadOfRatisNeverEnds`.
