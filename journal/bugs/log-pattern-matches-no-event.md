# A pattern that matched no event gave `never-held`

Found by a model that read the docs of `check`, and by the tester of `operator`, a model.

**How it showed.** The words of a pattern stood on the second line of a message, or after a line of standard error, where the expression did not take them. Or they were misspelt.

**Fix.** A line that belongs to no event is a gap if it would set a flag on a neighbouring event's host, unless an event of that host beside it does the same, as when a console echoes it.
The line may be mere output, so the events stay as they were read, and detections stand. A release on such a line could thus still give a false alarm, beside the gap, until [one rule for unread text](../unread-text.md#text-with-no-clock) made the flag unknown.

**Cost.** A log in which other output matches a pattern ends `incomplete`, with that line named.

A misspelling was [mended later](log-misspelt-pattern-never-held.md).

**Tests.** `UnreadTextTest.aLineOfNoEventThatWouldSetAFlagIsAGapUntilTheExpressionTakesIt` and `anEventThatWasNotReadIsAGap`, `aPatternThatMatchesNothingIsNamedAndIsAGap` and `aReleaseOnALineOfNoEventRaisesNoFalseAlarm`.
