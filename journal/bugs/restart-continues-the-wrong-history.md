# After a clock was set back, a restart followed the wrong namesake

Found by the tester of the clocks, a model.

**Showed as** false alarms in watches with no clause on the wall clock. The clock was set back, a process was replaced,
and the replacement restarted.

**Cause.** Namesakes are ordered by wall times, and the replaced process's stood ahead of its replacement's.

**Fix.** A header has the wall clock less the monotonic one at its creation, so a restart can tell that the clock has
been set back since. It then ends every dead namesake, hears the one that is newest by the monotonic clock, and records
a doubt for the others.

A clock that was set forward and back again leaves that field right, but the history's last time in the future, which
counts the same.

**Not covered.** A restart after the clock has caught up with that time, if an older namesake died before then. Its
headers are those of a copy that really lived until that time.

**Cost.** After such a step, each restart of a name that has several older histories begins with a doubt.

**Tests.** `RestartTest.itHearsAReplacementThoughTheClockWasSetBackBeforeThat` and `itEndsANamesakeThoughTheClockWasSetForwardAndBack`.
`soItDoesOnceTheClockHasCaughtUp` is expected to fail.
