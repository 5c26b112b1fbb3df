# The gap for a key's parts came or went with a trim

Found by the tester of the verdicts, a model.

**How it showed.** After a trim and a node's restart, a watch on `lock[$k,write]` ended `never-held` though every key had three parts. In another run it said that no key had two parts, though a trimmed one had.

**Cause.** A base kept only how often the term had come to hold, and the checker guessed from that. The properties left this gap out when they compared a checker with a fresh one.

**Fix.** Base format 6 keeps each term's `PartsSeen`, and the guess is gone. A watch that was added after a trim goes by the keys that it has seen.

**Cost.** One byte in a base for each term. A base of an earlier release shows only the keys that made the term hold, so across an upgrade the gap goes by those and by later ones.

**Tests.** `TrimmedPartsTest`. `TrimmingHost` now compares this gap too.
