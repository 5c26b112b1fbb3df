# A directory that rsync had restored passed for intact

Found by the tester of `operator`, a model.

**How it showed.** A voter was restored with `rsync -a` and started with one that had missed the last commits. A shown detection was gone.

**Cause.** The empty anchor file never changes, so rsync leaves it alone, and the identity of any earlier start matched it.

**Fix.** The link, which each start makes anew, must match too. The [mark in memory](detection-vanishes-after-in-place-rollback.md) covers restores that touch neither.
Backups that were taken one node at a time exposed each other as old, and never started; with `is-current` in each, the best of them now leads.

**Cost.** A process that dies between making the link and recording it returns as a copy does.

**Tests.** `CopyDetectorTest.soIsOneFromBeforeTheLastStartThatLeavesTheAnchorAlone`, `RollbackTest`.
