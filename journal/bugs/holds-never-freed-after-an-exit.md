# One last hold kept all later ones on the disk

Found by the tester of the checking, a model.

**How it showed.** Under `AT LEAST 2 HOLDS`, a process ended a hold and exited without another message. The checker's files then grew by 12 MB for each million holds, though those were trimmed.

**Cause.** `EndedHolds` freed in order, and stopped at the first hold that was still needed. Nobody ever hears of that hold's end, so it is needed for good.

**Fix.** A hold that outlives later ones moves to the `Stragglers`. So does the latest freed hold of its key, which is the way to it. A key's links are now turned back after it becomes crowded, so that its row is not freed while such a hold is left.

**Cost.** Each base costs one look at every ended hold that is kept.

**Tests.** `FreeingTest.soTheyDoAfterAnEndThatNobodyHearsOf`, which found no such growth in three other forms, `suchAHoldStillMatchesOnceLaterOnesOfItsKeyWereFreed` and `suchAHoldKeepsItsKeyCrowded`.
