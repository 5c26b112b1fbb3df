# An outage watch stopped a run that had 5,000 restarts

Found by the tester of the watch language, a model.

**How it showed.** A second watch, which matched at the run's first events, was not decided in 45 s.

**Cause.** For each interval, `Outages.startOf` went back through every life, and scanned all lives at each step. It spent no effort, so it never yielded.

**Fix.** It goes straight to the life of the last fall or gap. `Lives` no longer copies its list, `Blackout` merges only the lives that the count passes through, and judging an outage spends effort.

**Cost.** None. With a count, a standby that never leads and never hears from the primary still costs a look at each of the primary's intervals for each restart, in turns with other watches.

**Test.** `OutagesTest.manyRestartsAreCheckedToTheEnd`.
