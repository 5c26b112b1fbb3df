# The list of runs called a run passed when its report was incomplete

Found by a model that read the fix of the reports.

**How it showed.** After a node's store was emptied, a finished run's report named its missing history, and was `incomplete`. `GET /api/runs` and `runs` still said `never-held`.

**Cause.** The list came from the ledger alone.

**Fix.** While the list is being asked for, a node asks the others every 10 s what they lack, and looks at each such run as a report does. The list uses the last answer, since `notify` polls it and must not wait for a silent node.

**Cost.** The list can be 10 s behind the report. A node's first list waits up to 3 s for its first look.

**Test.** `AbandoningTest.aHistoryThatWasCheckedAndThenLostCanBeAbandoned`.
