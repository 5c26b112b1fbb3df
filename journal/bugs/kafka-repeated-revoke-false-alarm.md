# A revocation that Kafka repeated after an exception had no stamp

Found by the tester of `clients`, a model. It is what [an earlier fix](kafka-wakeup-in-revoke-false-alarm.md) left.

**How it showed.** With `group.protocol=consumer`, a listener's commit timed out. Kafka called it again, and the flag that it lowered then was a false alarm.

**Cause.** Only a wakeup or an interrupt counted as cutting a callback short. The consumer protocol keeps the partitions after any failed revocation, and the classic one after an `Error` too.

**Fix.** Those count as well. A repeat replaces the member's older stamps, so a listener that fails at every poll does not fill the offset's metadata.

**Cost.** If the listener throws inside `close` or `unsubscribe` in the consumer protocol, the member's mark stays, and the next owner waits up to 3 s. The flag is false between the two calls, since the adapter cannot tell whether a second will come. That can hide an overlap, as `PartitionOwnershipTest.aMemberThatIsExpelledAfterAFailedRevocationOverlaps` shows.

**Test.** `PartitionOwnershipTest.aRevocationThatFailedInTheConsumerProtocolIsStampedAgainWhenItIsRepeated` and `ReleaseStampsTest.storedStampsGrowWithNeitherOwnersNorRepeats`.

**Since then.** The flag stays true where Kafka is known to keep the partitions, so that expelled member is found. Where it may have left the group, the next owner has a gap: see [turns](../handover-turns.md#when-the-adapter-cannot-tell-whether-ownership-ended).
