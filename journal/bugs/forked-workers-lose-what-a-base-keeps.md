# With a retention, forked workers cost a latecomer its match

Found by the tester of this round's changes to the search, a model. [Giving a forked child's own probe its past](forked-childs-own-probe-matches-before-its-birth.md) had caused it.

**How it showed.** Workers of `multiprocessing` opened probes of their own. After a trim, a new process that had heard nothing got a stranger's gap in place of its two detections.
A late watch numbered a worker's 21st interval 2, and marked that as a bound.

**Cause.** `FirstHoldsMaker` kept no first intervals of a forked history, or after any RESUME. That had suited a RESUME that ends a gap, but such a worker now has both.

**Fix.** Only the GAP puts them in doubt. A birth does not, since no flag changes before it. A forked history counts as having heard something.
After a gap the number of a `NOT` term is still a bound, and for a forked child that bound could be 0. It is now at least 1.

**Cost.** None.

**Tests.** In `AfterABaseTest`: `aLatecomerMatchesTheTrimmedFirstIntervalOfAForkedChild`, `aLateWatchCountsTheIntervalsOfLivesThatInherit`, `aForkedChildIsNoLatecomer` and `aBoundOnAForkedChildsNumberIsAtLeastOne`.
