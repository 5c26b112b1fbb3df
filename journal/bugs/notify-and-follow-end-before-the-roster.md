# Followers ended before the roster came

Found by the tester of `operator`, a model.

**How it showed.** With `finish --roster-seen` and an `ALL` watch, `notify --run` exited with 0 and no detection, and `report --follow` with 3.

**Cause.** Both took "settled" for "final". A run settles with late gaps too, and `finish` waits for just that before it sends the roster.

**Fix.** `Finality` also waits for each late gap that names a history, and for the roster if a watch has `ALL`. Waiting for every late gap would never end on a misspelt flag or an absent process.
Other watches can bring no detection with the roster, only a better verdict, so they give it 5 s.

**Cost.** Those 5 s on a run with no roster. With `ALL` and no roster, or a process that is never stopped, the commands now wait until they are stopped or `--wait` runs out.

**Tests.** `OperationsIT.followersWaitForALateRosterAndForAProcessThatStillRuns` and `aMisspeltFlagAnAbsentProcessOrARosterThatNoWatchNeedsIsNotWaitedFor`.
