# A store that restarted after a failed sync confirmed bytes that were not on its disk

Found by the tester of `twins`, a model. It is the twin of the ledger's loss after a failed sync.

**How it showed.** A thin pool was full, so the store's syncs failed, and history rightly waited in the spool. The node was restarted, confirmed all of it, and the spool was freed. After a clean reboot the history was gone.

**Cause.** After a failed sync Linux keeps the pages readable but clean. The start synced the log, which wrote nothing and succeeded, read it from the cache, and counted it as synced.

**Fix.** The start writes the pages that are not known to be confirmed to a new log, and they count as synced only once that has succeeded.
A first fix wrote each log over itself. The simulation showed that a loss of power during that write could garble confirmed bytes.

**Cost.** If a store restarts on a full disk with over 1 MiB of such pages, they cannot be read there until it has room, though some may have been confirmed.

**Tests.** `FailedSyncTest`.
