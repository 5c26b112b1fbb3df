# Time on an abandoned host was reported as an outage

Found by the tester of the fixes for reboots, a model, on real programs.

**How it showed.** db-1 died, led for 10 s on a host whose shipper was down, and came home. Once that host was abandoned, the 10 s were reported as an outage.

**Cause.** An abandoned host made a gap only of down time after an interval's life. An interval that begins a life also reaches back over the down time before it.

**Fix.** That counts as down time too.

**Cost.** After `abandon --host`, an outage that includes a restart is a gap, even if it goes on for long enough afterwards.

**Test.** `OutagesTest.soDoesOneOnWhichItMayHaveLedBeforeItCameBack`.
