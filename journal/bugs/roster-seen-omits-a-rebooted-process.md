# `finish --roster-seen` left out a process whose history was lost

Found by the tester of `operator`, a model.

**How it showed.** A host rebooted before any of a process's history was stored. The roster lacked that process, and an `ALL` watch raised a false alarm.

**Cause.** The names came from the stores alone.

**Fix.** `/api/processes` adds the names that the ledger has from hosts' lists and from losses. That also covers a store that does not answer. `finish` and `run` use it.

**Cost.** None.

**Test.** `AbandoningTest.theProcessesSeenIncludeThoseOfWhichNothingIsStored`.
