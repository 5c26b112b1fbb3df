# A key that the watch left out was a gap

Found by the tester of the watch language, a model.

**How it showed.** `TWICE settled[$x]@* AND $x > 0 AND $x != none` ended `incomplete` on a hold of `settled[none]`.

**Cause.** The test for a key with no number was written three times. The copies for holds, and for gauges of two processes, ignored the restrictions.

**Fix.** All three use `KeyShape.fitOf`.

**Cost.** None.

**Test.** `CombinedFormsTest.aHoldWithNoNumberIsAGapUnlessTheWatchLeavesItOut` and `aGaugeWithNoNumberIsNoGapIfTheWatchLeavesItOut`.
