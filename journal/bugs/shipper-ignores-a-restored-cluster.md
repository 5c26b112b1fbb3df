# Shippers kept their old view after the cluster was restored

Found by the tester of `operator`, a model.

**How it showed.** All nodes were restored from a backup while shippers ran. They shipped no new run, looked healthy, and deleted the
spools of a new run whose name had been deleted after the backup.

**Cause.** A shipper dropped every view with a lower version than its last. The restored cluster has the same id, and counts from the backup.

**Fix.** A store that lags also sends lower versions, so obeying them would be wrong too. `Views` has a majority confirm the view whenever a lower one says something else,
and before a spool is deleted or the host retires. If the cluster has gone back, the shipper starts over. A run's directory is tied to the run's time of start, so a
namesake after the restore is kept apart. A run that was live at the backup, and whose spools were let go of since, gets a gap (`RunDirectory`).
For that, a host also has the ledger check the ids of its archived histories before it lists or retires.

**Cost.** A deleted run's spools stay until a majority answers. A host sends 7 bytes for each archived history at the finish.

**Tests.** `NamesakeRunsTest.aRunningShipperShipsTheNewRunsOfARestoredCluster`, `aRunningShipperFollowsARestoredClusterWhereADeletedNameIsFreeAgain`, `historyThatWasLetGoAfterTheBackupIsAGap` and `historyThatWasArchivedAfterTheBackupIsAGap`.
