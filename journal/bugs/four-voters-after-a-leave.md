# Four nodes went on voting after one of five had left

Found by the tester of the stores, a model.

**How it showed.** Two deaths, 50 s apart, stopped the ledger. A cluster founded with four outlives them.

**Cause.** `Seating.fewer` gave up surplus voters only in a cluster with zones.

**Fix.** It does so in any cluster, and the dismissal goes from five to three in one change.

**Cost.** None.

**Test.** `SuccessionTest.threeVoteOnceOneOfFiveHasLeft`.
