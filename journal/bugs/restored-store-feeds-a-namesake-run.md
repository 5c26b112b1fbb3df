# After a restore, a store gave a lost run's histories to its namesake

Found by the tester of `operator`, a model.

**How it showed.** An observer was backed up after the voters, and a run had started in between. After the restore the user repeated that run under its name, and got the first one's detection.

**Cause.** A store knows a run only by its name, and a restored cluster has the same id.

**Fix.** Once its ledger has caught up, and before it talks to anyone, a store sets aside each run that the ledger neither has nor has deleted, and rewrites its log without it.

**Still open:** a node that first starts after the name has been used again. Its store would have to keep each run's time of start, which no stored format has. There was no time to try that. `theLostRunsHistoriesStayOut` is expected to fail.

**Cost.** Two more commits at each start. After such a restore: the node serves a moment later, and what that run had only in the store's log is not kept.

**Test.** `NamesakeRunsTest.aStoreThatIsNewerThanTheRestoredLedgerGivesANamesakeNothing`.
