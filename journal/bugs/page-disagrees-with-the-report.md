# The page disagreed with `report` and `explain`

Found by the tester of the page, a model. `AgreeingPageTest` and `CurrentPageTest` show these in a browser. `ResultsTest` and
`ExplainOptionTest` have the commands' side.

| how it showed | cause | fix |
| --- | --- | --- |
| A failed job was green in the list of runs and in the HTML report | Both went by verdicts | Both go by results, and `/api/runs` has each job's |
| A known detection was opened first, with no mark | Only `report` applied `known` | Nodes mark headlines and explanations. The page, `explain` and `--shiviz` take one that is not known first |
| A keyed watch had no near miss after a quick takeover | An instance that a death left undecided was dropped, and only starved ones were remembered | Both are |
| A message left its sender after "went down" | The death had the Lamport time of the last record, and sends follow the event of their time | It has the time of a next event |
| A second hold was drawn far to the left of the first | Each lane was laid out alone | Lanes of one history share an order, in the ShiViz log too |
| `AT MOST` with no roster read "not so far" | The page looked only for `ALL` | It looks for both |
| "Try ..." lost the project | The link had no query | It has |
| A detection did not lead to its incident | There was no link | There is one |
| A key with outer spaces could not be found | The filter trimmed it | It also matches as typed, and the list quotes such a key |
| An outage's "held until" was too early | That time is only what was known at the detection | It reads "held at least until". An explanation, which the page shows, also has the [later end](explain-omits-later-ends.md) |
| A process that had long been dead had "last news 4.5 s ago" | Its shipper goes on reporting that it is down, so the figure is the lag of shipping | The column and the metric's text say so. This has no test |

**Cost.** To open a detection that is not known, the page and `explain` read through a watch's known ones first.
