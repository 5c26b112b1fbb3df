# A message's second line was taken for an echo of the next event

Found by a tester of the reading of logs, a model.

**How it showed.** A line of no event raised a flag, and the host's next event raised it again after a receive: `never-held`, with no gap. So it was for such text on the line of the next clock.

**Cause.** Any event of that host beside the line excused it by having the same effect, though a later one plays the change too late. And only whole lines were tried.

**Fix.** A later event excuses a line only if the line has its whole text, and it receives nothing. Text before an event on its line is tried unless it [looks like a prefix](log-clean-lines-gave-gaps.md).

**Limit.** A second line that repeats the next event's whole text still passes for its echo, whose bytes are the same. That can hide a match or raise a false alarm, as `StrayLinesTest.aSecondLineThatRepeatsTheNextEventHidesNoMatch` and `norDoesItRaiseAFalseAlarmWithNoGap` show.

**Cost.** An echo that is printed before an event that receives is a gap.

**Tests.** Cases of `UnreadTextTest.anEventThatWasNotReadIsAGap`, and `StrayLinesTest.aLineMayKeepAFlagTrueThatTheEventBeforeItRaised`.
