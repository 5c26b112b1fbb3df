# A namesake on an abandoned host made a false outage

Left open by [the fix for time spent down](false-outage-before-a-restart.md).

**How it showed.** db-1 stepped down and lived on, while another db-1 led on a host whose history never arrived. Once that host was abandoned, an outage was reported.

**Cause.** An abandoned host counted only for time in which the name's known process was down. But a name has a flag while any of its processes has it.

**Fix.** An abandoned host makes a gap of every outage that has yet to be reported.

**Cost.** After `abandon --host`, a watch with `FOR` and a part of only `NOT` terms gives gaps in place of detections, unless it has `WHILE ALIVE`. That includes outages from before the host was lost, for a watch that is added later, since the loss has no time.

**Test.** `OutagesTest.soDoesOneOnWhichANamesakeOfALivingProcessMayHaveLed`.
