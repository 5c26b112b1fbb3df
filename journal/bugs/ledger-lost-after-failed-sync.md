# Entries were committed that a failed sync never wrote

Found by the tester of `storage`, a model.

**How it showed.** A thin pool was full for 3 s. The cluster recovered and showed a detection. After a clean reboot, every node found a hole in its log.

**Cause.** Linux marks pages clean when their write fails. The restarted Raft server read the entry from the cache, and Ratis counts all that it loads
as synced. The same went for what a killed process had written.

**Fix.** `StoredLog.mend` copies the open segment to a new file and syncs it before each start. Writing over the old file was rejected, since it would trust the
state that the failure left in the file system. A reading of Ratis 3.2.2 found more of the kind:

| Ratis | now |
| --- | --- |
| syncs no directory after a new segment or term | `SyncGate` does, before any message or any apply that rests on it |
| takes a failed read for a torn end, and cuts or deletes the segment | `Segment` reads the log and mends the end; Ratis must throw |
| ignores a failed purge or truncation, and then cannot load the log | `mend` drops what the snapshot covers, and renames a short segment |

Once those pages have left the cache, ext4 fails every read of them, as a test showed on a machine that was short of memory. The readable start of the open segment then counts,
but only if it reaches the [mark in memory](detection-vanishes-after-in-place-rollback.md), which proves that nothing promised is missing.

**Cost.** A start needs up to 16 MiB of room. Each term and each segment costs a sync of the directory, and each commit a `stat`.

**Tests.** `DiskFaultTest` (real ext4: failed syncs, and power loss), `DamagedLedgerTest.theOpenSegmentIsWrittenAnewBeforeAStart`.
