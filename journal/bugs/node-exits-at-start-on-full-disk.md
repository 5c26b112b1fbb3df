# A node could not start on a full disk

Found by the tester of `storage`, a model.

**How it showed.** It exited with status 4 at every start, so its copies of history were out of reach.

**Cause.** The table of detections is a scratch database, which was opened outside the supervisor's retries.

**Fix.** A table that cannot be opened counts as failed, and is tried again each second. A reserve of 2 MiB is given up to open it, so that the node can observe.
RocksDB's library is unpacked in the temporary directory if the node's own has no room.

**Cost.** 2 MiB of disk. A node that has no reserve yet, as at its first start after an upgrade, stays up but observes only once there is room.

**Test.** `DiskFaultTest.aVoterThatStartsOnAFullDiskObservesAndVotesOnceThereIsRoom`.
