# Two runs erased each other's stamps

Found by the tester of the connectors, a model.

**How it showed.** Two correct jobs with one Redis ended `incomplete`.

**Cause.** A release replaced all that its holder had read, though its stamp covers nothing of another run. Curator did the same. There and in Kafka, another run's entry could also pass for the predecessor's, which is a false alarm.

**Fix.** A lock's name in the store includes the run. Curator leaves other runs' entries. No adapter takes one for its predecessor's. Kafka still replaces them, since it has only 4,096 bytes, so that is a doubt.

**Cost.** A store grows with each run until it is cleared. Redis does that after 7 days.

**Test.** `StampedLocksTest.twoRunsAtOnceLeaveEachOthersStampsAlone` and `CuratorOwnershipTest.aHolderOfAnotherRunErasesNoStamp`.
