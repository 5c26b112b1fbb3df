# An upgrade made each checker fail once

Found by a model that read the logs of an upgrade.

**How it showed.** A node logged an error with a stack trace for each live run, and `status` briefly said "the checker failed".

**Cause.** A snapshot of another release was treated as damage, and only once it was being loaded.

**Fix.** Its version is read first, and it is dropped with a plain line in the log.

**Cost.** None.

**Test.** `ResumptionTest.aSnapshotOfAnEarlierReleaseIsReplacedWithNoFailure`.
