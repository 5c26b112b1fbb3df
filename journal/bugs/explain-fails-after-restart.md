# `explain` failed when the last near miss was a restart

Found by the tester of `watches`, a model.

**How it showed.** `writing[$k]@c AND AT LEAST 2 NOT up@r*` gave an `IndexOutOfBoundsException`, after a replica had restarted.

**Cause.** `LastMiss` took the event that came too late for the rise of a flag. Under `AT LEAST n NOT` it can be a fall, a restart or the end of a gap.

**Fix.** A fall gives the term with `NOT`. An event that changes no flag gives the watch's own term with `NOT` on that process.

**Cost.** None.

**Test.** `TruthfulReportsTest.aNearMissMayStartWithAFallOrARestart`.
