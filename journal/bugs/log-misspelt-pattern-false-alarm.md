# A log's misspelt pattern gave a false alarm

Found by a tester, a model.

**How it showed.** With `lower: droped`, two holders that took turns were reported. So was `NOT f` with a misspelt `raise`.

**Cause.** A pattern that matched nothing was taken at its word wherever it could not hide a match.

**Fix.** Until a pattern has matched, each event is searched for words that differ from the pattern's in case or by one
letter. If the pattern would match with those, and never does match, its flag is left out of the histories, so that its
watches end `incomplete`. Standard error names the event. A first form refused the log, and a tester showed that this hid
other watches' detections, as with `ERROR` beside `error=nil`, and that `release` passed for a misspelt `released`. A change at
the end of a word no longer counts.

**What stays.** A pattern that names the wrong word altogether, such as `released` for `dropped`, still defines its flag.
That log cannot be told from one in which no lock is released, or none is taken, and those are the bugs that such watches
are for. A gap there would take away true detections that 0.4.0 gave, as
[it once did](log-second-watch-hides-detection.md).

**Cost.** A right pattern that matches nothing costs its own watches their matches beside a word like one of its own, until it ends in `|$.`.

**Tests.** `CheckLogTest.aMisspeltPatternIsNoFalseAlarm`. `norIsOneThatNamesTheWrongWord` is expected to fail.
