# A base counted one interval twice

Found by `CrossingsTest`.

**How it showed.** Under `NOT used[$x]@a > cap@a AND NOT used[$y]@a > cap@a AND ...`, a detection named interval 4 with a retention, and 3 without.

**Cause.** Keys that occur only under `NOT` are counted by inclusion and exclusion over those that are up. One new value can end several comparisons, and their keys were no longer up when they were counted.

**Fix.** `IntervalCounter` also tries the other keys that the event changed.

**Cost.** None measured. Counts in bases that were already stored stay too high.

**Test.** `TrimmedGaugesTest`.
