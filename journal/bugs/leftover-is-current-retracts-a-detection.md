# A leftover `is-current` vouched for a later restore

Found by the tester of `ledger`, a model.

**How it showed.** A user created the file on each restored node, and the last of them was voting already. The file stayed, and got into a backup.
When that was restored while another voter was down, it voted at once, and a shown detection was lost.

**Cause.** The file was removed only when a Raft server started, and counted whenever and wherever it had been made.

**Fix.** A running voter removes it within 0.1 s. In a copy, a file that is older than the copy is removed with a warning, which covers backups that hold one already (`Vouching`).

**Not mended by that.** A backup that holds the file, and is restored by a tool that keeps no modification times or as an image of the device, cannot be told from one that was just vouched for.
The file gets into a backup only if that is taken between the user's word and the vote, or was left by 0.3.0.

**Cost.** The file must be created after the restore. A running voter looks for it ten times a second.

**Since then** [a command](../forcing.md) has replaced the file, which closes the rest. `RollbackTest.aWordDoesNotComeBackWithTheDisk` and `aWordIsUsedOnce` test it.
