# A log's misspelt pattern gave a false alarm

Found by a tester, a model.

**How it showed.** With `lower: droped`, two holders that took turns were reported. So was `NOT f` with a misspelt `raise`.

**Cause.** A pattern that matched nothing was taken at its word wherever it could not hide a match.

**A first fix** searched the events for words that differ from the pattern's in case or by one letter, and left such a flag
out. A pattern with the wrong word altogether, such as `released` for `dropped`, still gave a false alarm. That log cannot be
told from one in which no lock is released.

**Fix.** No spelling is guessed. A pattern that matched nothing makes its flag unknown wherever it could have matched: a
`raise` everywhere, and a `lower` from the host's next event after the rise. The flag is played as the patterns say, and a
[marker](../../docs/formats.md#caveats) shows from where it is unknown. A match that needs the flag's value there becomes a gap. Two
holders whose rises are concurrent are still reported, whichever events were their releases.

**A wrong turn.** We first played such a flag as falling at the next event, with a gap for each watch that this might hide. A healthy
log whose only leader never resigns then ended `incomplete`, though no choice of the release gives it a match.

**Not taken.** Leaving the flag out, which loses those detections too. A gap in the host's history, which
[costs other watches their verdicts](log-second-watch-hides-detection.md).

**Cost.** A true match that rests on "nobody ever released it" or "nobody ever took it" is a gap until the pattern ends in `|$.`. So is
one with a limit on time, or with a host's later keys.

**Tests.** `CheckLogTest.aMisspeltPatternIsNoFalseAlarm`, whose cases with `resigned` and `droppes` demanded the false alarm.
