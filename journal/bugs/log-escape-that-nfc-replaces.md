# A pattern with the escape `\u2126` never matched

Found by a model that reviewed the reading of logs.

**How it showed.** The log had an ohm sign, the pattern its escape, and `check` said `never-held`. So it did for `\u212b`, `e\u0301` and `[\uf900-\ufaff]`.

**Cause.** Text and patterns are put in NFC, which replaces these characters in the text but leaves an escape alone.

**Fix.** Such a pattern is refused, with what to write instead. A class that has both forms is taken.

**Later.** That looked only at the ends of a range, so `[\u2100-\u214f]` found no ohm sign, and it refused `\u2126|\u03a9`, which works.
The pattern is now [tried on the text as written](../unread-text.md#patterns-that-match-nothing), in place of that analysis.

**Test.** `PatternEscapesTest`.
