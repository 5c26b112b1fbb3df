# `notify` slowed to nine detections a minute behind a rate limit

Found by the tester of the operator's tools, a model.

**How it showed.** A webhook refused one call in ten. Every first retry succeeded, yet the pauses doubled up to a minute.

**Cause.** The pause began again only after a whole page of 20 had been delivered.

**Fix.** It begins again after each delivery.

**Test.** `NotifierTest.thePauseGrowsOnlyWhileNothingGetsThrough`.
