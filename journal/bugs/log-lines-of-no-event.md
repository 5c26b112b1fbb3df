# Lines of no event caused needless gaps and refusals, and some were missed

Found by the tester of the changes to the reading of logs, a model. Only the last was in a release.

| how it showed | cause | fix |
| --- | --- | --- |
| A few long lines of other output, or a banner with the word of a pattern `/admin/`, had a good log refused. The hint named the wrong pattern | The lines were tried with the events' own patterns, which remember their work, matches and slips | They are tried with copies |
| `^(?!...)` made each such line of a TLA+ log a gap | It matches nearly any text, and groups other than `event` read as empty | A line counts only through a pattern for `event` that does not match empty text |
| With `${host}` or a map of groups, a line that would set a flag gave `never-held` | It was tried with no other groups, and with the earlier event's host only | It is tried as the text of each event beside it |

**Test.** `StrayTextTest`.
