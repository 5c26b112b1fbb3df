# A store that restarted after a failed sync confirmed bytes that were not on its disk

Found by the tester of `twins`, a model. It is the twin of the ledger's loss after a failed sync.

**How it showed.** A thin pool was full, so the store's syncs failed, and history rightly waited in the spool. The node was restarted, confirmed all of it, and the spool was freed. After a clean reboot the history was gone.

**Cause.** After a failed sync Linux keeps the pages readable but clean. The start synced the log, which wrote nothing and succeeded, read it from the cache, and counted it as synced.

**Fix.** The start writes each log over itself and syncs it (`LogFile.writeAgain`). If that fails, pages that are not known to be confirmed count as synced only once a new log has them.
Always waiting for the new log would be simpler, but on a disk that is merely full it would hide the last confirmed pages until there is room.

**Cost.** A start writes the logs once more: up to 64 MiB each.

**Tests.** `FailedSyncTest`.
