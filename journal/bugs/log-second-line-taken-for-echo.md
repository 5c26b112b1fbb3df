# A message's second line was taken for an echo of the next event

Found by a tester of the reading of logs, a model.

**How it showed.** A line of no event raised a flag, and the host's next event raised it again after a receive: `never-held`, with no gap. So it was for such text on the line of the next clock.

**Cause.** Any event of that host beside the line excused it by having the same effect, though a later one plays the change too late. And only whole lines were tried.

**Fix.** A later event excuses a line only if the line has its whole text, and it receives nothing. Text before an event on its line is tried unless it [looks like a prefix](log-clean-lines-gave-gaps.md).

**Later.** A second line that repeated the next event's whole text still passed for its echo, and hid a match or raised a false alarm. The excuses gave way to [one rule for unread text](../unread-text.md#text-with-no-clock).

**Tests.** Cases of `UnreadTextTest.anEventThatWasNotReadIsAGap`, and `StrayTextTest.aSecondLineThatRepeatsTheNextEventHidesNoMatch`.
