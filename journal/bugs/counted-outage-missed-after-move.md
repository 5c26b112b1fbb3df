# A count missed an outage in which a process moved away and back

Found by the tester of the watch language, a model.

**How it showed.** `AT LEAST 2 NOT primary@db-* AND testing@driver FOR 6s` ended `never-held` on an outage of 8 s, in which db-1 restarted on another host and then on its first.

**Cause.** An outage's start moved later if a namesake was in the same cut. The search then dropped the interval as too short, and never tried it without the namesake.

**Fix.** With [one interval for each outage of a name](outage-recipe-forked-worker-false-alarm.md), no start or end depends on the rest of the cut.

**Cost.** None beyond that fix.

**Test.** `NamesakeOutagesTest.itGoesOnAsAProcessMovesAwayAndBack`.
