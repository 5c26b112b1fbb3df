# An observer that ran through a restore mixed two histories

Suspected by a tester, a model, from the code, and then shown in a test.

**How it showed.** The voters were restored and vouched for while an observer ran on. It answered nothing until the new log had grown past its own index, and then applied the rest on top of
the lost entries: it listed a run that the cluster had lost, and not the one that had been started since.

**Cause.** `Request.Fetch` named only an index.

**Fix.** It also carries the checksum of the last entry applied, which the voter compares with its own.
A leader that is behind the observer commits a barrier, and if it is still behind, entries were lost. A node that has not begun to serve then starts its replica afresh.
One that has halts its ledger and exits, since its checkers remember what they have reported. A running voter that finds its commits contradicted used to keep its checkers, and now exits too.

**A second case.** Nothing could be compared if the voter had that entry only in a snapshot, or if the observer had applied none since its own. It took the voter's snapshot, and kept its checkers.
Each replica and snapshot now knows where each [era](late-observer-stops-restored-voters.md) of its log begins. A fetch names the era of the last entry applied, and a replica takes no snapshot
that has another era at that index. The checksum stays, for voters that are set back with their memory.

The fetch is now the only judge. A voter that found its files contradicted used to clear the replica too, or halt it, though by then it could be a sound one that the node had begun to use.

**Cost.** A checksum of each entry on each node, and of one entry for each fetch.

**Tests.** `RestoreWithObserverTest.aRunningObserverDoesNotMixTheTwoHistories` and `anObserverThatReturnsAfterTheNewLogWasPurgedHalts`, `ErasTest`, `RestoredVotersTest`.
