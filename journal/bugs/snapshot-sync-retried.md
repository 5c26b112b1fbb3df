# A snapshot's failed sync succeeded at the second try

Found by a model that read [the fix for unsynced snapshots](snapshot-of-downloaded-table-not-synced.md).

**How it showed.** On a thin device that was briefly full, a downloaded file of the table was never written. The first snapshot failed. The next linked to the same file and was published, which lets the log be purged.

**Cause.** Linux reports a failed write to one sync, and then counts the pages as clean.

**Fix.** `DiskTable.save` syncs the files itself, and a failure there fails the table like any other write. The voter starts over from its files, or downloads again.

**Cost.** Such a failure, or a lack of file handles at that moment, now interrupts the voter for a second or more.

**Test.** `DiskFaultTest.noSnapshotRestsOnAFileWhoseSyncHasFailed`.
