# A confirmed page whose sync failed counts as a copy after a restart

Open. A model read it in the code. A unit test shows it, and it was not tried on real nodes.

**How it shows.** Two other stores confirm a page, this store's sync of it fails, and the process restarts. Linux keeps the bytes readable and never writes them. The store replays the page and counts it as its copy.
A loss needs a leave to end on that copy, and the power to fail before the first filing, which starts at once and puts the page in a segment.

**Cause.** A start cannot tell which syncs failed, and writes only the unconfirmed pages again.

**Fixes that were weighed, and not tried.** Writing all replayed pages to a new log doubles the logs at each start, which a full disk refuses. Writing a log again in place puts good copies at risk on a failing disk.
Reporting no copies until the filing hides true ones for as long as a disk is full.

**Fix.** A leave no longer counts the log at all, but only [segments that were read back](../recorded-lengths.md). `status` may still count such a page in the second before its filing.

**Test.** `UnsyncedPagesTest.aConfirmedPageWhoseSyncFailedIsVerifiedOnlyOnceItIsInASegment`.
