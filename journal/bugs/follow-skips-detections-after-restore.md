# A subscriber skipped a restored cluster's new detections

Found by the tester of the cases' twins, a model.

**Showed as** a `report --follow` that printed nothing more, for as many detections as the restore had taken back.

**Cause.** It went on after its last sequence number, which the cluster gave out again.

**Fix.** Before each new stream, `ClusterClient` reads its last detection again, as `notify` does. If that is gone or another, the subscription fails with the cause.

**Cost.** One query for each reconnection. A program that reads `/api/stream` itself must make the same check.

**Test.** `ClusterClientTest.endsASubscriptionOnceARestoreHasTakenADeliveredDetectionBack`.
