# Adapters wait for their stamps while the server is away

The cost of earlier fixes, for [Kafka](T8-kafka-close-waits.md), [an acquire](T8-latch-close-waits.md) and [a client's close](curator-shutdown-in-brief-outage-false-alarm.md). Open.

**Shows as** an assignment or an acquire that takes up to 10 s more, or a close that takes up to a session timeout.

**Cause.** A stamp must be accepted before the flag rises, and written before the session ends. With no wait, the first is a gap and the second a false alarm.

**Tests,** expected to fail. None measures time.

| test | how it shows the wait |
| --- | --- |
| `ReleaseStampsTest.anAssignmentNeedNotWaitForItsStamps`, `SilentServerTest.anAcquireNeedNotWaitForItsStamps` | The server answers only once the call has returned. The call gives up first, which leaves a gap |
| `SilentServerTest.aCloseReachesZooKeeperWhileAStampIsStillOut` | The closing thread is parked in the adapter |
