# The count of missing copies ignored the ledger

Found by models that read the store, and by the tester of `operator`, a model.

**How it showed.** With every copy of a finished run's histories gone, `status` counted none as missing. And a hole, as a restore leaves in a live process's history, counted
even after `abandon`. So `status` was never clean again, and the node never counted as keeping up with a job. Before `abandon`, a user was only told to wait for the checkers.

**Cause.** A store knows only its own holes and what other stores offer.

**Fix.** `MissingCopies` adds the histories that are shorter here than their hosts listed them, and takes off the lost ones of which no other store has more. When every copy has a hole, and all nodes have answered, `status` names the history and the command.

A tester of `twins`, a model, then found that a listed history of which no store had a byte was counted but not named, so the verdict waited with no advice. That is a process that began and ended between a backup and its restore. It is now named too.

**Not changed.** Runs with a retention are not compared with their lists. After a restore, what a live process shipped since the backup is a late gap of that process until it is abandoned: no node can tell that those bytes will never return.
Matches after the hole stay unfound, since records are coded as differences. No reader can mend that: the hole may give a flag or a peer its number, and holes that give it to different ones
are followed by the same bytes. The probe would have to state all of that again when its shipper asks, which neither probe can do; that was not tried. `NamesakeRunsTest`'s `aMatchAfterItIsFound` is expected to fail.

**Cost.** `status` looks at every listed history.

**Tests.** `NamesakeRunsTest.listedHistoriesThatNoStoreHasAreMissingCopies` and `whatALiveProcessShippedAfterTheBackupIsAGapOfThatProcess`.
