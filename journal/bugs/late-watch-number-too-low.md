# A late watch numbered its intervals from the trim

A documented limit. **Mended in part.**

**How it showed.** A watch on `late@a` that was added after a trim gave the flag's thousandth interval a number near 1.

**Cause.** A base numbers the intervals only of the watches that it was made with.

**Fix.** A base already counts the rises of each flag that it leaves out. In a history with no gap, each of those started an interval of that flag, so `PreludeIntervals` adds them.

The first fix took only the flag's first number, though each life of a process declares it again. Two testers, both models, one of the search and one of the cluster, found that:
after a restart, interval 201 was numbered 52. `Base.omittedChanges` now sums over all the numbers of a name.

A lone term with `NOT` is counted in the same way, by the flag's falls. Any other number that may be too low is marked `interval_is_bound`, and a report says "at least".

**Cost.** A detection with such a mark is stored in a new version of its format.

**Left open.** For a part with several terms or a key, the number depends on the order or the keys of the trimmed changes. Two histories that differ only in those leave the same base,
so the number stays a lower bound, under the watch's gap. Old clock entries, and the explanation of an old detection, likewise need the receives that were trimmed.

**Tests.** `AfterABaseTest.aLateWatchCountsTheIntervalsOfEveryLife` and `aLateWatchCountsTheIntervalsOfANegatedFlag`. `LateWatchesTest` holds each unmarked number to the oracle's, and each marked one below it.
Three tests of `TrimmedProofsTest` are expected to fail.
