# A checker said that it was waiting, long after it had gone on

Found by a tester of retention, a model.

**How it showed.** Under a retention of 2 s, a restarted node still said `waiting for the store: ... has been trimmed` about 100 s later. On three loaded nodes, one such exception in a node's log kept its message in `status` for over 20 s.

**Cause.** Only a checker with nothing left to do cleared its problem, and under load that moment may never come. Other nodes meanwhile took it for stuck, and did not ask it what a base must keep. We first suspected that the same snapshot was being tried again and again, but the logs showed a single failure each time.

**Fix.** A wait is over once the next checker has gone on for 2 s. After that it is only behind, or level.

**Cost.** None.

**Test.** `RunCheckerTest.aCheckerThatGoesOnAfterAWaitSaysOnlyThatItIsBehind`.
