# One force left two ledgers

Found by the tester of the tools, a model.

**How it showed.** Four nodes were restored, two of them empty, and forced together. A founder and a node that had
joined later each went on alone.

**Cause.** Each node looked for a better log only among the peers that it knew. The command had seen every log, and told
each node only of its own.

**Fix.** The command picks the best log, and gives every node the same plan: that node, and the end of its log. A node
waits until that log answers, supports no worse candidate, and goes on alone only if the plan names it. The list of
voters is that log's.

**Cost.** `GET /api/ledger` has a new field and the force a new parameter. If the best node cannot start, the others
must be forced again without it.

**Tests.** `ForcePlanTest.twoBackupsThatShareNoMajorityMakeOneLedger`.
