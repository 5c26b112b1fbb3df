# A line of no event that could not be tried gave `never-held`

Found by a model that reviewed the reading of logs.

**How it showed.** A pattern ran out of steps on the second line of a message, which it would have matched. `check` said `never-held`, with no gap.
So it did when the line's key was too long or not UTF-8, or when `${host}` stood for a name that the log does not spell in NFC.

**Cause.** Every error in trying such a line was taken for "no match". And the host was put in the pattern as the log spells it, but the text in NFC.

**Fix.** The line is a gap of the watched hosts beside it, which names the error. The host is put in NFC too.

**Cost.** Noise, such as a long dump or binary output, can make a whole log `incomplete`. Detections are still reported.

A tester, a model, then found that `.*acquired.*` made a gap of a classpath of 5,000 characters. A pattern that starts with `.*` and runs out of steps
is now tried without it. If that finds nothing, the text does not match, be it a stray line or an event.

**Tests.** `StrayTextTest`, and `UnreadTextTest.aLongLineIsNoGapIfOnlyALeadingWildcardMakesThePatternSlow`.
