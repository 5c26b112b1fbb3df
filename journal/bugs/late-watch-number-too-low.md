# A late watch numbered its intervals from the trim

A documented limit. **Mended in part.**

**How it showed.** A watch on `late@a` that was added after a trim gave the flag's thousandth interval a number near 1.

**Cause.** A base numbers the intervals only of the watches that it was made with.

**Fix.** A base already counts the rises of each flag that it leaves out. In a history with no gap, each of those started an interval of that flag, so `PreludeIntervals` adds them.

**Cost.** None.

**Left open.** For a part with several terms or a key, the number depends on the order or the keys of the trimmed changes. Two histories that differ only in those leave the same base,
so the number stays a lower bound, under the watch's gap. Old clock entries, and the explanation of an old detection, likewise need the receives that were trimmed.

**Tests.** `TrimmedProofsTest.aLateWatchCountsTheTrimmedIntervals`. The other tests of that class are expected to fail.
