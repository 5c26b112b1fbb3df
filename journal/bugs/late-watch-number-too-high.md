# A late watch numbered an interval too high

Found by the tester of `engine`, a model.

**How it showed.** `writing@a AND NOT locked@a`, added after a trim, called the run's only such interval number 2.

**Cause.** Where a base has not counted a part, its intervals were counted in the prelude. A prelude keeps only a flag's last hold, so a term with `NOT` seems to hold
during the earlier ones. The next base then stored that count.

**Fix.** `PreludeIntervals` counts for both. If changes of a negated flag were left out, it counts only the interval that is open at the cut, which is certain.

**Cost.** Such a watch's numbers are lower bounds, as its detections say by naming the gap.

**Test.** `LateWatchesTest`.
