# After a restore, a store gave a lost run's histories to its namesake

Found by the tester of `operator`, a model.

**How it showed.** An observer was backed up after the voters, and a run had started in between. After the restore the user repeated that run under its name, and got the first one's detection.

**Cause.** A store knows a run only by its name, and a restored cluster has the same id.

**Fix.** Once its ledger has caught up, and before it talks to anyone, a store sets aside each run that the ledger neither has nor has deleted, and rewrites its log without it.

A node could also first start after the name had been used again. So it notes each run's time of start in `store/runs-started` (`RunStarts`), and a run with another time counts as unknown too.
A run that is not noted counts as the ledger's, as those of earlier releases must. So a store [gets no pages](store-takes-pages-of-an-unknown-run.md) of a run that it has not noted.

Rewriting the log needs room, and a store that was waiting for that deleted no run. It now deletes what the ledger has deleted.

**Cost.** Two more commits at each start of a node, and a small synced file at each start of a run. After such a restore: the node serves a moment later, and what that run had only in the store's log is not kept.

**Tests.** `NamesakeRunsTest.aStoreThatIsNewerThanTheRestoredLedgerGivesANamesakeNothing` and `theLostRunsHistoriesStayOut`, `LostRunsTest`.
