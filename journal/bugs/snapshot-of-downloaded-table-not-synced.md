# A snapshot could rest on files that were never synced

Found by a model while it checked the fixes of `storage`, with random losses of power, kills, full disks and lacks of file handles on three nodes.

**How it showed.** After a loss of power, a voter found a table's file in its snapshot unreadable, and rejoined as a new member.

**Cause.** An observer downloads a snapshot without syncing it, since its table is scratch. A later snapshot of its own only links to those files, and then the log is purged.

**Fix.** Every file of a snapshot is synced before it gets its name.

**Cost.** A sync for each file, most of which have nothing to write.

**Test.** `DiskFaultTest.aSnapshotOfADownloadedTableSurvivesALossOfPower`.
