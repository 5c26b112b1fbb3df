# Another run's watches stop a run's trimming, and no hold was named

Found by the tester who reviewed the fixes, a model (`review-other-run-stops-trimming`). It came with the fair parts.

**How it showed.** On 256 MiB, a run with 1,800 watches and a retention of 4 s was no longer trimmed once a second such run had started. Its retention had no hold, so there was no forecast and no alert.

**Cause.** A base needs all of a run's watches at once, and the run had to let some go. Holds came only from a checker that had them all.

**Fix, in part.** If every checker of a job has a problem, and the newest base is older than half the retention, `status` names that problem as a hold. That also covers a run that waits for its turn, for terms or for its earlier armings, and checkers that fail.

**Open.** The run is still not trimmed while both are busy. To let it keep its watches would starve the other run, and a base made from watches that take turns needs a new design. Neither was built.

**Cost.** None is known: `status` uses the answers that it already had.

**Tests.** `CheckerHoldsTest`. `SharedMemoryTest.aRunThatFitsAloneCanBeTrimmedBesideABusyOne` is expected to fail.
