# The page showed what was wrong or stale as current

Found by the tester of the page, a model, in a browser on three nodes. `CurrentPageTest` has a test for each row.

| how it showed | cause | fix |
| --- | --- | --- |
| An `ALL` watch that held read "not so far", under "Keeping up" | A missing roster was taken as usual for every live watch | With `ALL` it is a gap, and a warning in the bar |
| The list kept the rows of a watch that was removed and added again, or of another cluster's run | Its cache went by names | It also goes by the run's start and by how many detections have lost their watch |
| A removed watch's detections had no mark, and were counted | They keep their sequence numbers | They are marked, and the page and `cutwatch runs` leave them out of the count |
| With no majority, choosing another watch left the last one's proof on show | Only silence dimmed the page | Any failed refresh does, and what belongs to another address is withdrawn |
| A row dropped a key that equalled a process's name | Keys were told from processes by their values | The node names the key variables |
| A double click re-armed twice | Each click was a request | A second click, or one during the request, does nothing |
| Processes off the roster were never named; an explanation still advised `abandon` after it; a quiet watch said that nothing was detected | | The bar names them. An explanation has its time, and is fetched again when a finished run's gaps change. The list speaks of the watch |
