# An outage from the start did not say that it overlapped

Found by the tester of the watch language, a model.

**How it showed.** A finished report omitted `overlapped_on_wall_clock` for an outage that ran from the start across a restart.

**Cause.** Its entry has a starting event but no start time, which `WallOverlap` takes for a missing time.

**Fix.** A watch that finds outages asks for an overlap, so its detections say that they had one.

**Cost.** None.

**Test.** `OutagesTest.oneThatRunsFromTheStartAcrossARestartOverlapped`.
