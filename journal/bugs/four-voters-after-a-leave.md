# Four nodes went on voting after one of five had left

Found by the tester of the stores, a model.

**How it showed.** Two deaths, 50 s apart, stopped the ledger. A cluster founded with four outlives them.

**Cause.** `Seating.fewer` gave up surplus voters only in a cluster with zones.

**Fix.** It does so in any cluster, and the dismissal goes from five to three in one change.

**A bug of the fix.** The tester of the ledger's fixes, a model, found that three voted from the moment a leave was asked for, even if it was then refused. Five now vote until the leaver is dismissed (`butFiveDoUntilThen`).

**Cost.** None.

**Test.** `SuccessionTest.threeVoteOnceOneOfFiveHasLeft`.
