# A host that was away put a gap on every other host's histories

Found by the tester of `clients`, a model.

**How it showed.** Two processes closed their probes on one host. The shipper of another host, which took no part, was killed before the finish.
Beside that host's gap, the report said of both processes "history went on after its host listed it", and advised abandoning them.

**Cause.** A history is final only once every host has listed its own, and each history that was not final got a gap. That reason was the last that `Gaps` could give.

**Fix.** A history that has ended, and is whole as it was listed, has no gap. The run's gap for the host keeps the verdict `incomplete`.

**Cost.** None.

**Test.** `GapCausesTest.aHostThatIsAwayIsNoGapOfTheHistoriesThatOthersListed`.
