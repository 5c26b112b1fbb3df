# A late HOLDS numbered three holds 1, 1 and 1

Found by the tester of the checking, a model.

**How it showed.** The starts of two open holds were trimmed, `AT LEAST 3 HOLDS permit@*` was added, and a third hold began. All three were hold 1, and none was marked as a bound.

**Cause.** The prelude had every record of the flag, so the watch was not blind. But holds in a cut were numbered only from the base's tables, and a new term had none. `PreludeIntervals` likewise never counted a comparison's intervals, even from a whole prelude.

**Fix.** Without a table, the holds are numbered from the prelude, and the term's first table counts them. A comparison is counted unless its gauges have lost a record.

**Cost.** None.

**Tests.** `BlindnessTest.holdsThatAreAllInThePreludeHaveTheirNumbers` and `soDoTheIntervalsOfAComparison`.
