# A gauge kept its value after its process had exited

Found by the tester of the watch language, a model.

**How it showed.** `NOT lease@a > 0 AND writing@b` ended `never-held` although `a` had exited.

**Cause.** The end of a history is no event, and only an outage started an interval there. At first only the manual was changed, which is no fix.

**Fix.** Without `FOR` or `WHILE ALIVE`, a death now starts an interval of a part whose terms all have `NOT`, if only gauges kept it false. The checker, the oracle and `verify` each do so. A kill's moment is known only between two times, so a match that depends on it is a gap.

A restart's interval usually stands for the death before it. Under `WITHIN` it cannot, since it starts later: a checker that had seen only the death would match where a later one would not. There the death keeps an interval of its own, which shares the restart's number. So no number changes, and the counts in stored bases stay right.

**Not taken.** Clearing the gauges by events before each exit. `leader@a AND NOT lease@a > 0` would then hold whenever a leader exits, two gauges would go one after the other, and a killed process writes nothing.

**Cost.** A watch with such a term can now hold in a run's teardown. `WHILE ALIVE`, or a term such as `testing@driver`, leaves that out.

**Tests.** `CheckCommandTest.aGaugeHasNoValueOnceItsProcessHasExited`, `DyingGaugesTest`, and against the oracle `DeathsTest.soIsTheEndOfAGauge` and `RetentionTest.soAreThoseForGaugesWhoseLivesEnd`.
