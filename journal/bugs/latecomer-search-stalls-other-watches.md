# The search for latecomers' matches stalled the other watches

Found by a tester of the search, a model. It came with the fix for [late joiners](late-joiners-match-missed-with-retention.md), and was never released.

**How it showed.** With a retention of 10 s, 5,000 workers each raised `ready` before any receive and kept it up. Another watch's detections took 2.3 s at the median, and up to 8 s.

**Cause.** Each of those workers is a latecomer of every base. `LatecomerMatcher` took each through all processes, at each base and each trim.
A pair with no ended first interval cost no effort, so all of that was one turn.

**Fix.** The latecomers of a flag share one list of the ended first intervals that they could match. Each pair that is looked at costs effort.

**Cost.** None.

**Test.** `AfterABaseTest.latecomersDoNotGoThroughEachOther`. It measures allocation, since the old work was not counted as effort.
