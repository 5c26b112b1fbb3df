# A subscriber skipped a restored cluster's new detections

Found by the tester of the cases' twins, a model.

**Showed as** a `report --follow` that printed nothing more, for as many detections as the restore had taken back.

**Cause.** It went on after its last sequence number, which the cluster gave out again.

**Fix.** With each new stream, `ClusterClient` reads its last detection again. If that is gone or another, the subscription fails with the cause.

**Twins,** found by a model that read the code. `report --follow` read its last page with no such check, and `notify` checked before it read, so a restore between the two requests went unseen.
All three now use `Bookmark`, after reading.

**Cost.** One query for each reconnection. A program that reads `/api/stream` itself must make the same check.

**Tests.** `ClusterClientTest.endsASubscriptionOnceARestoreHasTakenADeliveredDetectionBack`, `WaitingTest.aFollowersLastPageIsNotThatOfARestoredCluster` and `NotifierTest.aRestoreJustBeforeAPageIsReadSkipsNothing`.
