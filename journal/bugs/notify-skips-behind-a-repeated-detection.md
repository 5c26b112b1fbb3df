# `notify` skipped a detection behind one that a restored cluster found again

Found by the tester of the operator's tools, a model.

**Showed as** an alert that was never delivered, with no message. After a restore, detection 1 was a new match, and 2 was the same match as before.

**Cause.** A `Bookmark` compared only the last detection. `report --follow` and `ClusterClient.follow` had the same check.

**Fix.** A bookmark has a digest of all that its reader was given, and the reader reads all of that again: a subscription with each new stream, `report --follow` also at its end,
and `notify` at its start, at its end and from time to time. A late look misses nothing, since `notify` then starts the run over. A state with no digest, as of 0.3.0, takes that of the detections which it first finds.

**Cost.** That reading grows with the number of detections. `notify` delivers nothing meanwhile, and spends at most a twenty-first of its time on it. A new stream delivers nothing until it has been checked.
A digest that the nodes keep would be cheaper, but needs a new request.

**Tests.** `NotifierTest` (`aRestoreThatFindsTheLastDetectionAgainSkipsNothing` and the three after it), `WaitingTest.aFollowerNoticesARestoreThatFindsItsLastDetectionAgain` and `ClusterClientTest.endsASubscriptionThoughARestoreHasFoundTheLastDetectionAgain`.
