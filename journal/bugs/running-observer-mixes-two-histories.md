# An observer that ran through a restore mixed two histories

Suspected by a tester, a model, from the code, and then shown in a test.

**How it showed.** The voters were restored and vouched for while an observer ran on. It answered nothing until the new log had grown past its own index, and then applied the rest on top of
the lost entries: it listed a run that the cluster had lost, and not the one that had been started since.

**Cause.** `Request.Fetch` named only an index.

**Fix.** It also carries the checksum of the last entry applied, which the voter compares with its own. Terms would not do, since voters that are all restored may use one again.
A leader that is behind the observer commits a barrier, and if it is still behind, entries were lost. A node that has not begun to serve then starts its replica afresh.
One that has halts its ledger and exits, since its checkers remember what they have reported. A running voter that finds its commits contradicted used to keep its checkers, and now exits too.

**What is left.** Nothing can be compared if the voter has that entry only in a snapshot, or if the observer has applied none since its own. It then needs to have been out of touch while the new log was
purged. It takes the voter's snapshot, so its ledger is right, but its checkers are not restarted. No fix was tried. `RestoreWithObserverTest.anObserverThatReturnsAfterTheNewLogWasPurgedHalts` shows it, and is expected to fail.

**Cost.** A checksum of each entry on each node, and of one entry for each fetch.

**Tests.** `RestoreWithObserverTest.aRunningObserverDoesNotMixTheTwoHistories` and `RestoredVotersTest`.
