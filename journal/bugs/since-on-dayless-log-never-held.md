# `--since` with a date hid every match of a log that has none

Found by the tester of `clients`, a model.

**How it showed.** With `--time-format HH:mm:ss --since 2027-01-07T11:00:00Z`, an overlap at noon ended `never-held`.

**Cause.** Times with no date are put in 1970, so every interval had ended before.

**Fix.** Such a `--since` is refused, with the form to write. Taking only its time of day would be a guess for a log that crosses midnight.

**Test.** `CheckLogTest.sinceGivesNoDateToTimesThatHaveNone`.
