# `status` let a zone go that had every copy

Found by the tester of the stores, a model, on real nodes.

**How it showed.** Nodes of two new zones had joined and fetched nothing yet. `status` said that the layout survived the loss of any zone.

**Cause.** `PlacementSurvey` looked at where copies belong, not at where they are.

**Fix.** Each node says of which groups it has all recorded bytes. A zone is a risk while some group has no such node outside it.

**Cost.** A group that only two outside nodes have between them counts as a risk.

**Test.** `PlacementSurveyTest.norWhileItAloneHasSomeHistory`.
