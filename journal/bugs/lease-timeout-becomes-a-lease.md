# A semaphore's timeout became a lease

Found by the tester of `adapters`, a model.

**How it showed.** In a run, a timed `acquire` that ran out gave a lease, so two processes used the resource.

**Cause.** `CuratorOwnership.lease` wrapped the null.

**Fix.** Null stays null.

**Test.** `CuratorOwnershipTest.aSemaphoreThatTimesOutGivesNoLease`.
