# Re-arming ran a node out of heap

Found by the tester of `watches`, a model. After 170 re-armings of each of 20 watches with 1,200 terms, a node with 1 GiB exited with 4.

**Cause.** An ended arming is checked for the rest of the run, since history of its time may come late. It keeps about 400 bytes a term, and nothing charged for that.

**Fix.** `WatchSizes` gives the charge. At first a re-arming that passed the limit on terms was refused, which [had faults of its own](rearm-without-roster-stops-watch.md).
Now ended armings take turns in the heap, and only a run with a retention refuses.

**Cost.** With a retention and 1 GiB, one watch of 600 terms gets all 1,000 re-armings, and the 20 above about 24 each.

**Test.** `ArmingTurnsTest`, and `ExpansionLimitTest.endedArmingsCountTowardsTheLimitUnderARetention`.
