# A restart matched before it had heard what it inherits

Found by the tester of the cases' twins, a model.

**Showed as** a false alarm on `migrating@a AND NOT paused@b` when the daemon `b` restarted, and after a receive that followed a close.

**Cause.** RESTART starts the interval of every `NOT` term. The daemon's last stamp, or the damage that stands for what is unknown, came after it.

**Fix.** RESTART has an argument, which says that there is no interval until a RESUME. It replaces the rule that no RESTART of a forked child's history starts one.
To write the receives before the RESTART would have changed every reader that takes a last MARK for the end.

**Cost.** Part of history format 2. A late joiner's match with such a history, once it is trimmed, is a gap.

**Tests.** `ForkedChildTest.aDaemonsRestartMatchesNothingThatTheDaemonHadSeenEnd` and `PythonProbeTest.aRestartFollowsADaemonThatOutlivedItsParent`.
