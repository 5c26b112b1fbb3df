# The list of voters was lost with the log's purge

Found by the tester of `storage`, a model.

**How it showed.** An election on disks with one free block emptied `raft-meta.conf`. Once the log was purged, a clean restart found no voters on any node.

**Cause.** Ratis renames its draft over the file even if the write failed, and only logs that. Snapshots held no configuration. A failed write could also leave old voters in the file.

**Fix.** Each snapshot has a checksummed file `voters`, and Ratis's file is written from it before each start. An older snapshot gets that file at its first start, from the log or Ratis's file.

Where 0.3.0 has already lost every copy of the list, `is-current` lets the node take it from `ledger/peers`. That file may be stale, so this needs a user's word.

**Cost.** One more file in a snapshot.

**Test.** `FailedWriteTest.theVotersAreKnownThoughTheirFileIsEmptyAndTheLogIsPurged`.
