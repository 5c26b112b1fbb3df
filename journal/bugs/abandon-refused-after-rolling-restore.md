# `abandon` refused the history that `status` asked to abandon

Found by the tester of the operator's tools, a model, on five real nodes.

**How it showed.** Nodes were backed up one at a time, and runs finished before the last. After the restore no store had some of their histories. `abandon` called them whole, so no node could leave.

**Cause.** `Losses` trusted the stored verdicts, and never compared the stores with the ledger's lengths.

**Fix.** A history that the stores have less of than the ledger records is not whole. If a silent node may have the rest, `abandon` says so and gives up nothing.

**Cost.** A `never-held` of such a run becomes `incomplete` at the user's word. Until then the report keeps it, since all history was checked; only `status` names the loss.

**Test.** `AbandoningTest.aHistoryThatWasCheckedAndThenLostCanBeAbandoned`.
