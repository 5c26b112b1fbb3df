# A report called a run whole when no store had its history

Found by the tester of the operator's tools, a model.

**How it showed.** After a restore from backups that were taken one at a time, `status` named a history that no node had. The run's report still had no gap.

**Cause.** A concluded run's report came from the ledger alone.

**Fix.** Each report compares the stores with the ledger's lengths. If all nodes answer and bytes are missing, every watch gets a gap for that history, and none is `never-held`. The gap is not stored, so it goes if the bytes come back.

**Cost.** A node that lacks some of the run asks all others for each report, and waits a second for one that is paused. While a node is silent, the report gives the ledger's verdict.

**Test.** `AbandoningTest.aHistoryThatWasCheckedAndThenLostCanBeAbandoned`.
