# Colour codes and doubled line ends changed a log's verdict

Found by the tester of `clients`, a model.

| how it showed | cause | fix |
| --- | --- | --- |
| One host logged `acquired x` in colour, and an overlap ended `never-held`. A release in colour gave a false alarm | The closing code became part of the key | Patterns are tried on the text without its codes, and then with them, since a pattern may name a colour. Keys never keep them |
| A file with CR CR LF had only empty events | Each CR ended a line | All the CRs before an LF are one line break |

**Open.** A blank line between a clock and its text still makes the text empty, as it does in ShiViz.

**Tests.** `LogTest.colourCodesMakeNoDifferenceToAFlag` and `lineEndsThatWereConvertedTwiceMakeNoDifference`.
