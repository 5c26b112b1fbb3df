# The manual said that a gauge loses its value at an exit

Found by the tester of the watch language, a model.

**How it showed.** `NOT lease@a > 0 AND writing@b` ended `never-held` although `a` had exited.

**Cause.** The end of a history is no event, for a gauge as for a flag. Only an outage sees it. The manual said otherwise for gauges.

**Fix.** The manual now says what the checker, the oracle and `verify` do. No code changed.

**Not taken.** Clearing gauges at each exit. `leader@a AND NOT lease@a > 0` would then hold whenever a leader exits, since its flag stays raised, and runs that pass today would fail.

**Cost.** None.

**Still open.** A changed page is no fix, so the known issues list this.

**Test.** `CheckCommandTest.aGaugeHasNoValueOnceItsProcessHasExited` is expected to fail. `NamesakeOutagesTest` has a gauge in an outage.
