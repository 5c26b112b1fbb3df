# A revocation that `wakeup` cut short was stamped too early

Found by the tester of `clients`, a model.

**How it showed.** A consumer was shut down in a rebalance, and its listener's own flag was a false alarm.

**Cause.** Kafka repeats such a callback, and the adapter had already released the partitions.

**Fix.** The repeat takes them back, and releases them again. The first call still releases them, since Kafka does not repeat one that is cut short inside `close`.

**Test.** `PartitionOwnershipTest.aRevocationThatAWakeupCutShortIsStampedAgainWhenItIsRepeated`.

**Since then.** The flag stays true from the failed call until its repeat returns, the consumer closes, or its next assignment lacks the partition. So the expelled member is found. The cost is under [turns](../handover-turns.md#what-no-adapter-can-tell-apart).
