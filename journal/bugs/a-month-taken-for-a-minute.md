# `delete --older-than 1M` deleted all runs older than a minute

Found by the tester of `operator`, a model.

**Cause.** Units are not case-sensitive, and there is none for months.

**Fix.** An option's duration that ends in `M` is refused. In a watch it is still a minute, since stored watches must keep their meaning.

**Test.** `OperationsIT.runsHaveDatesAndSizesAndAreDeletedByAge`.
