# A pattern with the escape `\u2126` never matched

Found by a model that reviewed the reading of logs.

**How it showed.** The log had an ohm sign, the pattern its escape, and `check` said `never-held`. So it did for `\u212b`, `e\u0301` and `[\uf900-\ufaff]`.

**Cause.** Text and patterns are put in NFC, which replaces these characters in the text but leaves an escape alone.

**Fix.** Such a pattern is refused, with what to write instead. A class that has both forms is taken.

**Limit.** Only the ends of a range are looked at, and a mark only together with the character just before it. So `[\u2100-\u214f]` finds no ohm sign, and `e[\u0301]` no `é`.

**Cost.** `\u2126|\u03a9` is refused too, though it would work.

**Test.** `PatternEscapesTest`.
