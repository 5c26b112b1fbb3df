# A late watch on a keyed gauge had too low a number, unmarked

Found by `LateWatchesTest`, with more terms under `NOT` than it usually draws.

**How it showed.** `NOT depth[7]@a > 0`, added after a trim, reported the interval after a restart as number 1.

**Cause.** Values of the plain gauge `depth` had been left out. Whether a watch is blind goes by a gauge's name and shape, so it was not. But `PreludeIntervals` went by the name alone, and did not count the prelude.

**Fix.** Both go by name and shape.

**Cost.** None.

**Test.** `BlindnessTest.valuesThatWereLeftOutOfAGaugeWithoutAKeyLowerNoNumberOfAKeyedOne`.
