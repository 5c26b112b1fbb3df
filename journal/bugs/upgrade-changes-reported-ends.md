# After an upgrade, a finished run's report gave other ends

Found by the tester of the operator's tools, a model, with the audit's `upgrade-finished`.

**How it showed.** In 9 of 10 detections, an interval that 0.4.0 had reported as open now had its end. No verdict changed.

**Cause.** The fix for [the claim of overlap](overlap-claim-ignores-the-tolerance.md) gave an end to every interval that was last seen within the
tolerance of the latest start, even on one host, where times are exact.

**Fix.** An interval gets its end only if its own clock leaves the overlap in doubt.

**Cost.** None. Across machines a report can still add an end that 0.4.0 did not, since the claim needs it. The changelog says so.

**Test.** `FinalOverlapsTest.onOneHostOnlyAnIntervalThatWasLastSeenTooEarlyGetsItsEnd`.
