# A resting run waited five minutes behind an idle one

Found by the tester who reviewed the fixes, a model (`review-rested-run-waits-behind-idle-one`). It came with the rest for runs whose watches wait.

**How it showed.** On 256 MiB, two runs had 1,800 keyed watches each. The second got 1,324 detections, went idle and rested. Then the first went idle too, with its program alive. The other 476 came 286 s later.

**Cause.** An idle run that still gets sightings rests only if another wants its memory. A resting run had given its grant back, so nobody saw that it did.

**Fix.** A run that rests with waiting watches now tells the account so, for terms as for matchers. It does that only if it has unchecked news or its sightings are due, and only if an empty heap would hold more of its watches. `Rest` times a rest, which `Feed` and `MemoryTurns` each did in part.

**Cost.** Two idle runs that do not fit together swap their memory now and then, and each swap checks some watches again from the base. That was not measured.

**Left.** While the other run stays busy, a match that only a sighting decides can still wait for five minutes, unless the run has a `FOR` watch. That is from reading.

**Tests.** `SharedMemoryTest.aRunThatGoesIdleLaterGivesWayToOneThatRestsWithWaitingWatches`, and the three after it.
