# A repeated raise left a hold open for ever

Found by a model, while looking for the cause of [a semaphore's stall](../passed-permits.md).

**How it showed.** A process took a second hold of a key that it had, under a watch for three or more holders. Checking then fell behind for good, as it did for the key of a readers' lock.
A detection could also be wrong: the oracle had a process's 14th interval where the checker reported its 12th.

**Cause.** The beginning and the end of a further hold reach a plain watch as raises. So does a `set` of a true key that the probe has forgotten. Tracks and turns ignored those.
A `HoldLog` began a hold for each, and a fall ended only one of them.

**Fix.** A log ignores the raise of a process that has an open hold. To keep that question cheap beside an old open hold, each chunk points to the nearest earlier one that may have any.

**Test.** `SharedHoldsTest.holdersWithTwoThreads`, and `SharedHoldsEffortTest.aRepeatedRaiseLeavesNoHoldOpen`.
