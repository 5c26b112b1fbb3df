# Whole logs ended `incomplete`

Found by a tester of the changes to the reading of logs, a model. No release has it.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A logger's prefix was a gap, if a thread's name had spaces and matched a pattern | Any prefix with more words than the last was taken for other output | It must also start with another kind of character |
| With the text first, an empty message was a gap under `\n+`, `\s+` or `\s*` | A match that started at the end of the last line was taken to lack a line | It lacks one only if the expression does not match the event without that line's end |
| A log on one line took quadratic time | The words before each event were counted anew | Only a line's first event has a prefix |

A stray line was also missed if the next match started with that line's break. It is now tried.

**Cost.** Two kinds of damage look like these whole logs, and can give `never-held` as in 0.3.0: other output before a prefix that starts with the same kind of character,
and a lost line of text where the expression also takes a clock alone on its line.

**Later.** Under [one rule for unread text](../unread-text.md#text-with-no-clock) both are gaps. A prefix that matches a pattern needs `--ignore`.

**Tests.** In `UnreadTextTest`: cases of `otherTextIsNoGap`, `anEmptyTextThatHasItsLineIsNotLost`, `anEmptyTextIsNotLostIfTheExpressionKeepsItOnItsClocksLine` and `aStrayLineIsFoundThoughTheExpressionStartsWithItsLineBreak`. No test times the log on one line.
