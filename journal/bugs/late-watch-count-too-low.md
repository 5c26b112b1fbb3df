# A late watch said that a term had never held

Found by the tester of `watches`, a model.

**How it showed.** `lock[7]@a`, added with `--since` after ten holds were trimmed, had `held: 0` and no gap.

**Cause.** A base counts the changes of each flag, but those of a single key only for the watches that it was made with.

**Fix.** The count cannot be recovered, so it is marked: `held_is_bound` in JSON, and "at least" in a report. It is exact, and unmarked, if another watch
had the same condition or if no change of the watch's flags was left out.

**Cost.** A new field in a stored conclusion, in ledger format 6.

**Test.** `LateWatchesTest`.
