# Numbering one detection stopped all watches for many seconds

Found by the tester of `engine`, a model.

**How it showed.** After 4 million intervals of a part with two terms, one match delayed an unrelated watch by 12 s.

**Cause.** `Numbering` counted the part's intervals from the run's start in one call, and spent no effort.

**Fix.** The count spends effort, stops with the turn, and goes on in the next. So does the search for a part's next interval among terms that alternate, under `AT LEAST` too.
Only the survey for a base still makes that search in one call, for a counted match that waits.

**Cost.** The detection itself comes no sooner.

**Test.** `BoundedTurnsTest`.
