# An event whose line of text was lost was played as if it changed nothing

Found by a tester of the reading of logs, a model, with random logs and an oracle. It is in 0.3.0.

**How it showed.** One line was missing, so two clocks were adjacent. In GoVector's format that gave a false alarm beside a gap. With the text first it gave `never-held`, with no gap.

**Cause.** The expression took the next clock's line, or the empty end of the last one, for the event's text. Only the swallowed event was a gap.

**Fix.** The event with no line of its own is missing too, so its host's flags are unknown after it.

**Cost.** A log with the text first that writes no line for an empty text is now `incomplete`.

**Test.** `UnreadTextTest.anEventWhoseTextIsLostRaisesNoFalseAlarm`, `theEndOfAClocksLineIsNotTheNextEventsText`.
