# A namesake on an abandoned host made a false outage

Left open by [the fix for time spent down](false-outage-before-a-restart.md).

**How it showed.** db-1 stepped down and lived on, while another db-1 led on a host whose history never arrived. Once that host was abandoned, an outage was reported.

The tester of the core, a model, showed a twin on real programs. `db` led on the silent host and then failed over, and the time before its successor opened was reported. `NamesakeOutagesTest.theTimeBeforeAFailoverFromAnAbandonedHostIsNoOutage` has that scene.

**Cause.** An abandoned host counted only for time in which the name's known process was down. But a name has a flag while any of its processes has it.

**Tried, and undone.** An abandoned host made a gap of every outage that had yet to be reported. A tester of that fix, a model, showed its price: once an idle host had been abandoned, `leader@a AND leader@b AND NOT handoff@coord FOR 500ms` found nothing, even in history from before the loss.

**Fix.** The loss of a host holds its last answer to a roll call: the time, and the histories that it named or listed. An outage that had reached its length by then is reported once those histories are read. Any other is a gap, whether its process was down or not. The ledger keeps the answers after the finish, until every host has listed or is abandoned.

**Cost.** After `abandon --host`, a `FOR` watch with a part of only `NOT` terms gives gaps for later matches, unless it has `WHILE ALIVE`. A run with and a run without the namesake leave the same records. Roll calls are held only while a watch waits for one, so a host that answered none puts the whole run in doubt. So do spools that were lost unlisted, and histories past the run's limit.

**Tests.** `OutagesTest.soDoesOneOnWhichANamesakeOfALivingProcessMayHaveLed` and the five after it, and `ClockRulesTest.theLossOfAHostHasItsLastAnswer`. `anAbandonedHostHidesNoMatchOfLivingProcesses` expected a detection from the first one's scene, against [the rule for names](../../docs/watches.md#outages). `anAbandonedHostHidesNoOutageFromBeforeItsLastAnswer` replaces it. `DamageTest` abandons hosts that answered no roll call, so it no longer demands an outage beside one. Nor do `RecoveryTest` in a live run and `DoubtsTest.norDoesLostHistory`, which failed for that reason at seeds 9000000000121 and 691. So all three were weaker, until [each such seed was also played with a last answer](../quick-ci.md#checks-that-had-been-weakened).

**Open, and made wider by this fix.** Its tester, a model, showed that such a gap holds back a retention. The other terms' intervals are kept for as long as the outage lasts, because `Elimination` drops only a closed head. Before, that needed a process that had restarted. The fix stays, since a false alarm is worse. `AbandonedHolderTest.norOnceAnAbandonedHostHasMadeItAGap` is expected to fail.
