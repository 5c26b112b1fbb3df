# A restart continued a forked worker's history

Found by the tester of `probes`, a model.

**Showed as** a false alarm: the restarted process had forgotten all that it heard after the fork.

**Cause.** A restart took the newest history of its name, and nothing said that this was a child's.

**Fix.** A child's header says so, and a restart passes over it. That alone would break daemons, whose child is the real process. So a restart also ends the intervals of each dead child that was alive later than its parent, and hears its stamp.

**Cost.** A few milliseconds at a restart for each such child. Children of a 0.3.0 probe have no mark.

**Tests.** `PythonProbeTest.aRestartContinuesItsOwnHistoryAndNotItsWorkers` and `aRestartFollowsADaemonThatOutlivedItsParent`.
