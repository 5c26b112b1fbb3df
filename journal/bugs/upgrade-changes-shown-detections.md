# An upgrade changed the JSON of detections that had been shown

Found by the audit's `upgrade-` scenarios. The tester of the operator's tools, a model, saw it too.

**How it showed.** After an upgrade from 0.3.0, each entry of each stored detection had gained `"interval_is_bound":false`. Nothing else differed. A subscriber that tells repeats by their text would take them for new.

**Cause.** The field came with [the marking of numbers that may be too low](late-watch-number-too-low.md), and was always written.

**Fix.** It is written only if true.

**Test.** `CutEntryJsonTest`.
