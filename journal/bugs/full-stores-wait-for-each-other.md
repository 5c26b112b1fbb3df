# Full stores waited for each other before they dropped moved copies

Found by the tester of `operator`, a model.

**How it showed.** Three disks were full, and two nodes joined. Minutes later each of the three still held over 100 MiB that belonged elsewhere.

**Cause.** A store dropped a group once all three of its stores had it in segments. Each group kept one of the full stores, which could file nothing until it had dropped something itself.

**Tried, and [undone](surplus-dropped-at-two-copies.md).** A store that could not write dropped a group once two of its stores had it, which left too few copies.

**That did not mend it either.** Placement does not measure load. In two plays of the case, the full nodes dropped all moved copies within 90 s, but their own groups filled them again, and only 1 and 5 of the 10 runs got their last detection.
Those need a larger disk, or a run to be deleted.

**Tests.** `JoiningFullNodesTest.everyRunGoesOn` is expected to fail.
