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

**Once the clock has caught up,** the headers would be those of a copy that really lived until that time. So while it has yet to, the shipper raises
"found dead" in each ended spool past the latest time that the clock or any spool has shown. A restart then takes such a namesake for a double, with no
change to the probes. If no shipper runs from before the step back until the clock has caught up, that is a clock set and set back unseen, which
[the manual](../../docs/clocks.md#limits) lists. Even then, only a namesake that closed its probe is passed over.

**That is a limit.** Take a copy that recorded while the clock showed 100, and was killed after it had been set back, at 20. An older
namesake closes at 50. In another execution the clock is right, and the copy really lives until 100. With no shipper, the spools are the same.
A doubt in both would follow every rolling restart, where the older process also closes within the newer one's life. Only a monotonic time in
each record, or a scan of all namesakes at each close, could tell them apart, in every probe. Neither was built.

**Cost.** After such a step, each restart of a name that has several older histories begins with a doubt.

**Tests.** `RestartTest.itHearsAReplacementThoughTheClockWasSetBackBeforeThat` and `itEndsANamesakeThoughTheClockWasSetForwardAndBack`.
`itEndsANamesakeThatDiedBeforeTheClockHadCaughtUp` and `SpoolsTest.aDeathWhileTheClockCatchesUpIsDatedAfterTheLastTimeOfANamesake` replace a test
that was expected to fail.
