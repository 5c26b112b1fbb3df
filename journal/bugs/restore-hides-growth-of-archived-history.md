# A restore hid what an archived history had gained

Suspected by a tester, a model, from the code, and then shown in a test.

**How it showed.** 300 processes restarted in turn, so every history was listed and some were archived. They restarted again after a backup, and the cluster was restored.
The host's list was accepted with no gap, though the archived histories were listed and stored only as long as they had been at the backup.

**Cause.** `RunShipping.checkArchive` asked whether the ledger lists each archived history, but not with what length.

**Fix.** `DoubtList` carries the length of each, and the doubt stands unless the ledger has at least that.

**Cost.** The check reads 8 bytes of each archived spool, once. Wire 5 and ledger 6, both unreleased, change.

**Tests.** `NamesakeRunsTest.historyThatGrewAndWasArchivedAgainAfterTheBackupIsAGap` and `historyThatWasArchivedAgainWithNoRestoreIsNoGap`.
