# A watch of 20,000 terms on a variable stopped the other watches

Found by the tester of `surfaces`, a model.

**How it showed.** The run's other watch had no detection for over 10 s, and `watch remove` did not help.

**Cause.** Building the matcher took time that grew with the square of the terms, within one step. So did the join's orders, and the parts of an instance.

**Fix.** `JoinPlan` finds the contested flags in one pass. With over 256 triggers, those with the same variables share one order, and a join first tries the term
that last failed. `Tally` spends effort on finding its processes, and suggests a spelling for a watch's first 16 unraised flags only.

**Cost.** Such a watch does without the shortcuts for keys that are held in turn.

**Test.** `BoundedTurnsTest.theWorkOfALongWatchGrowsWithItsTermsAndNotTheirSquare`.
