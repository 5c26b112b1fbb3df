# `notify` stopped after a detection that filled a page

Found by the tester of `hosts`, a model. [The fix for another cluster's state](notify-state-skips-another-clusters-detections.md) had caused it.

**Cause.** Each page began with the last detection delivered. One of 4 MiB is a page by itself, and the empty rest passed for the end.

**Fix.** That detection is read on its own, and the page after it.

**Test.** `NotifierTest`.
