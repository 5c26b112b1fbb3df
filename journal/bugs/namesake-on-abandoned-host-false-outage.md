# A namesake on an abandoned host made a false outage

**Open.** Left open by [the fix for time spent down](false-outage-before-a-restart.md).

**How it showed.** db-1 stepped down and lived on, while another db-1 led on a host whose history never arrived. Once that host was abandoned, an outage was reported.

**Cause.** An abandoned host counted only for time in which the name's known process was down. But a name has a flag while any of its processes has it.

**Tried, and undone.** An abandoned host made a gap of every outage that had yet to be reported. A tester of that fix, a model, showed its price: once an idle host had been abandoned, `leader@a AND leader@b AND NOT handoff@coord FOR 500ms` found nothing, even in history from before the loss. Both runs leave the same records, and one without an unknown namesake is far more common.

**Left to try.** The ledger knows a host's processes up to its last roll call. With that time in the loss, only later matches would be in doubt.

**Tests.** `OutagesTest.soDoesOneOnWhichANamesakeOfALivingProcessMayHaveLed` is expected to fail. `anAbandonedHostHidesNoMatchOfLivingProcesses` failed with the fix that was undone.
