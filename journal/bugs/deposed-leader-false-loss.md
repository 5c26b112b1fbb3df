# A deposed leader's uncommitted entries were reported as lost

Found by the tester of the leads, a model.

**How it showed.** A leader was cut off with entries that never committed. After a loss of power it set its ledger
aside, and `status` said that the cluster had lost entries.

**Cause.** Any last entry counted as lost if a later era had its index, and every loss of power begins an era.

**Fix.** Snapshots now record terms. If the cluster has a later term of the entry's own era, an ordinary election has
replaced it, and it was never committed.

**Cost.** None.

**Tests.** `UncommittedTailTest.aDeposedLeadersEntryIsNoLoss`.
