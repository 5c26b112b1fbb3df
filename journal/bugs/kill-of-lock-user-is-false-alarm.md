# Killing a correct user of a lock was reported as two holders

Found by the tester of `adapters`, a model.

**How it showed.** Workers held Curator locks for 2 ms each, and some were killed. Under `WHILE ALIVE`, a victim's last interval matched the next holder's.

**Cause.** A release lowers the flag and then leaves a stamp, which takes two round trips. A kill in between leaves an interval that ended by itself and that nobody
heard of. `WHILE ALIVE` excused only intervals that were open at the death. No adapter can close that window: in the other order, the stamp would not cover the fall.

**Fix.** Once a process has died without closing its probe, no interval of that life matches one that starts after the death. `Durations` judges the rest of the life just as it
judges an open interval: by the last sighting and by what the process had heard, with a gap for a long unseen stretch. The verifier, `explain` and the oracle follow.
A detection is never retracted, so one with an interval that ended before the latest start waits until that process is seen alive or closes its probe.
A trace's process with no `end` has not died, so it is compared by causality alone once the whole trace has been read.

Stored detections were right by the old rule, and `verify` must not refute them. New ones under `WHILE ALIVE` carry `all_alive`, which is detection format 2. All others stay in format 1.

**Cost.** Such a detection comes with the next sighting, about 0.1 s later, or when the shipper is back. If the host is lost first it is a gap. A real fault is no longer
reported if its process is killed before the other interval starts. A 0.3.0 `cutwatch` command cannot read format 2.

**Test.** `WhileAliveTest`, `VerifierTest.aKillRefutesAnIntervalThatHadEndedUnlessAnEarlierReleaseDetectedIt`, and `DeathsTest` against the oracle.
