# The page, `explain` and `status` said things that were not so

Found by testers, who were models, in Chromium with two hosts.

| how it showed | cause | fix |
| --- | --- | --- |
| Of an outage that a death began, `explain` said "raised primary, which began its interval". | A death has the position of the event before it, and positions were compared. | Times are compared, and the death is named. "Exited with the interval open" became a sentence that is true of both kinds of interval. |
| A cut of 200 said "heard 3" on every row, where `report` had "heard 2". | Its clocks are joined, and the join has each entry's own position. | It says "heard at most". |
| A dead shipper's host had "0 B" waiting, its watches were "behind by 0 B", and `status` exited with 0. | Nobody reports that spool, and a watch's lag counts only confirmed history. | The backlog is "not known", its metric is absent, and the column says what it counts. `status` lists what needs attention, and `--check` exits with 3. The page takes its words on nodes from that list. |
| The advice for a paused shipper was to start another, which is refused. | A node cannot tell paused from dead. | The advice names both. |
| A failed run had a green "Verdicts are final", and a watch's result was only a colour. | The bar judged only health. | Both give the result in words. |
| A finished run's incident "may have overlapped", beside an explanation that knew. | An incident is made of detections as they were committed. | It says that this was not known at detection. |
| After "Its incident", no other key could be found. | The form kept the incident. | A search leaves it. |
| The list of incidents stopped at 200, and pushed the explanation out of sight. | | "More" goes on, and the list scrolls. |
| A wide cut's processes could not be chosen by keyboard. | They were bars under a pixel high. | There is a list with a label. |
| `check` called OTLP, Jaeger and Jepsen files broken, or advised `--regex`. | | A file that is refused is looked at once more, to name its format. |

**Tests.** `AgreeingPageTest`, `LivePageTest`, `ReportsTest`, `ConcernTest`, `OperationsIT` and `OtherFormatsTest`.
