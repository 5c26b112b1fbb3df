# A checker's snapshot hid a detection from a restored ledger

Found by the tester of `operator`, a model.

**How it showed.** Four nodes were backed up one at a time, the observer last, and a detection fell between the voters' turns and its own. After the restore the watch ended `never-held`.

**Cause.** A snapshot knows which instances were reported, and was used with any ledger of the same cluster id.

**Fix.** A snapshot has a `LedgerMark`: the run's start, its armings, the version of its facts, and the number of its detections with a checksum of the last 1,024.
If the node's ledger has not reached the mark once it has caught up with a majority, the snapshot is erased. No other node gets it before that is decided.
A count alone would not do, since the restored ledger can get as many detections again.

The manifest's new version at first made each upgrade log a warning, as the tester of `cluster` found. Another version now counts as no snapshot (`WorkspaceTest`).

**Cost.** A restarted node whose ledger is behind its snapshot waits for a majority before it checks.

**Tests.** `ResumptionTest.aSnapshotThatIsNewerThanARestoredLedgerHidesNoDetection` and `norDoesItOnceThatLedgerHasAsManyDetectionsAgain`.
