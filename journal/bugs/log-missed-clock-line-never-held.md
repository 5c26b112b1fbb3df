# A missed line with a clock left no gap

Found by the tester of `surfaces`, a model.

**How it showed.** A host's lines were prefixed and interleaved, in colour, or glued to the end of another file, and `check` said `never-held`.

**Cause.** A line that was taken for an event's text counted only if the expression matched from its first character, and a colour code ends in a letter, which hid the host's name.

**Fix.** Colour codes are blanked for the search. They stay for the expression, which may name them. A swallowed line counts if its prefix has as many words as the event's own,
or if it ends in a name and its clock and leaves the next line to no event. Counting every such line would make a gap of `put x {"x":9}`.

**Test.** `UnreadTextTest.anEventThatWasNotReadIsAGap`.
