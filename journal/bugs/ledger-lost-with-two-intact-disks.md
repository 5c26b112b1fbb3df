# A follower took entries in a term that it had not stored

Found by the tester of `storage`, a model.

**How it showed.** A follower was out of file handles during an election. At a later restart it called its disk damaged, and with one other disk lost the ledger was gone.

**Cause.** Ratis stores a term only at the moment when it changes. If that fails, the leader's next message is taken regardless. A stored term below the log's then counted as damage.

**Fix.** `SyncGate` lets no answer out until the file holds the term, and otherwise the voter starts over. A stale term that an older release left is raised to the log's, with the vote
spent: Ratis gives no vote that it has not stored. A second link keeps the last good file, which Ratis replaces by an empty one on a full disk.

The same mistake was behind other losses of identity. Only wrong bytes or a missing file now count as damage; other errors must last for 30 s on a disk that
otherwise works (`Setbacks`). Files of another address or cluster are set aside, where they were erased.

**Tried.** Comparing the term in memory with the file, under the server's lock. The thread of an election does not take that lock, so healthy candidates were stopped.

**Cost.** A voter whose own files keep it from starting is replaced after 30 s, where it was after about 6 s.

**Tests.** `VoterTest.nothingIsAcknowledgedInATermThatWasNotStored`, `FailedWriteTest`, `SetbacksTest`, and the two tests of kept files in `RollbackTest`.
