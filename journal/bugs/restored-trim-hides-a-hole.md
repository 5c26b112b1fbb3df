# After a restore, a run with a retention never settled

Found by the tester of `operator`, a model.

**How it showed.** Nodes were backed up one at a time, an observer last, and restored. The run stayed "still being checked", `status` named nothing, and `abandon` did not help.

**Cause.** The observer's store had trimmed further than the restored ledger knew. Trimmed bytes count as present, so it offered the whole length. Checkers began at the ledger's base, and waited for bytes that no store had or missed.

**Fix.** Before its first view, a store takes each history's start back to the ledger's (`Store.untrimBeyond`). The bytes between are then an ordinary hole: a peer fills it, or `status` names the history to abandon.

**Cost.** A node reads the oldest base of each such run once more as it starts.

**Tests.** `LostRunsTest.aTrimThatTheLedgerHasLostLeavesAHole`, and `RestoredTrimTest` on a whole node.
