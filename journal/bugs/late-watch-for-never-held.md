# A late watch with `FOR` passed over a stretch and named no gap

Found by the tester of `watches`, a model.

**How it showed.** `lock[$k]@a AND NOT done[$k]@a FOR 12s` was added with `--since` after a trim. The state held for 13 s, and the run ended `never-held`.

**Cause.** A prelude lacks the last fall of a keyed flag that no watch negated, so the start of such an interval is unknown. The checker therefore raised `since`
to `FOR` after the trimmed history. The gap ended with the trimmed history, before the user's `since`, and was dropped.

**Fix.** The gap reaches as far as `since` was raised. And `since` is not raised at all if the preludes left out no change of the watch's flags, as in this case, which is now detected.

**Cost.** Where changes were left out, such a watch is `incomplete` even if no match began in the trimmed history. It takes a `FOR` that is longer than the time from the trim to `since`.

**Test.** `LateWatchesTest`, which holds late, re-armed and re-added watches to the oracle.
