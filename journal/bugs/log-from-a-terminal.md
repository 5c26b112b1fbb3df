# A log that was captured from a terminal ended `never-held`

Found by testers of the reading of logs, which are models.

| how it showed | cause | fix |
| --- | --- | --- |
| An event after a progress bar was missed: a false `never-held`, or for a release a false alarm | A lone CR ended the event's line, and the rest belonged to no event | In a file that has LFs, the expression is tried again on the whole line, up to the next event. Each piece is a line of the text. U+2028 and U+2029 count alike |
| A hyperlink became part of a key | Only control sequences were known | Every escape sequence and control string of ECMA-48 is left out. A move to the right is spaces, a move to the first column is a CR, and backspaces overtype |
| A line of only `ESC[0m` between a clock and its text hid the text | It passed for the event's text | It is a blank line, so that is a gap. At the end of a file, or before a host's name, it makes no difference |

To read a lone CR as an ordinary character would lose a clock that follows a bar, and files whose lines end in CR.

**Cost.** An event's line has at most 1,000,000 characters with all its pieces. A pattern cannot look into a hyperlink's target.

**Test.** `TerminalLogTest`.
