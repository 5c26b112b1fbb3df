# Colour codes and doubled line ends changed a log's verdict

Found by the tester of `clients`, a model.

| how it showed | cause | fix |
| --- | --- | --- |
| One host logged `acquired x` in colour, and an overlap ended `never-held`. A release in colour gave a false alarm | The closing code became part of the key | Patterns are tried on the text without its codes, and then with them, since a pattern may name a colour. Keys never keep them |
| After that fix, `state: (?!follower)` still matched a coloured `follower`: a false alarm, found by the tester of the newest fixes, a model | The second try served any pattern | It is not made for a pattern that also matches with a filler in place of the codes. That costs a third search of a coloured event. A pattern that steps over a code with `.....` must drop the dots |
| A file with CR CR LF had only empty events | Each CR ended a line | All the CRs before an LF are one line break |
| After that, `state: .+leader`, which stepped over a code in 0.3.0, matched nothing: a false `never-held`, found by the same tester | It also matches with the filler | It is refused as a slip, if no event matches it and its match goes on past the code. To accept it would let `[^f].*` match a coloured `follower` again |
| `tput`'s reset, `ESC ( B ESC [ m`, stayed in keys. Found by the testers of `clients` and of the cases' twins, models | Only codes that end in `m` or `K` were known | Every control sequence is, and terminfo's choice of a character set |
| A blank line between a clock and its text hid an overlap | The event's text was empty, as in ShiViz | It is a gap if the unread line would set a flag. The line may be another's stray output, so it is not read as the text |

Carriage returns and other codes have [a page of their own](log-from-a-terminal.md).

**Tests.** `LogTest.colourCodesMakeNoDifferenceToAFlag`, `colourCodesDoNotDefeatAnExclusion`, `aPatternThatOnlyStepsOverAColourCodeIsRefused` and `lineEndsThatWereConvertedTwiceMakeNoDifference`. `UnreadTextTest.anEventThatWasNotReadIsAGap`.
