# The processes seen became a roster though they could not be all

Found by the tester of the cases' twins, a model.

| how it showed | cause | fix |
| --- | --- | --- |
| A run that no probe joined ended `never-held` | An empty roster was excused from declaring any flag | It is not, and `--roster-seen` gives none |
| After `abandon --host`, `ALL` held without that host's process: a false alarm | Losses with no name were left out | Such a loss means no seen roster, for `finish` and for `run` |

**Cost.** After such a loss, `ALL` waits for a roster from the user. So does `report --follow`, whose advice says when `--roster-seen` will not do. Other watches were `incomplete` already.

**Tests.** `EmptyRunTest`, and `AbandoningTest.theProcessesSeenAreNoRosterOnceAHostWillNeverListItsOwn`.
