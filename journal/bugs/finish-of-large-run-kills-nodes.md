# The finish of a large run with absent processes ran the nodes out of heap

Found by the tester of `twins`, a model.

**How it showed.** A run with 200 watches and a roster of 100,000, none of which had appeared, was finished. Nodes with 1 GiB of heap died, and were not back after a restart.

**Cause.** A conclusion with over 20,000 gaps filled a batch by itself. So each watch had an entry of the log with all the gaps, and each node kept a copy for each entry.
`FindingSizes` also encoded each watch's gaps just to measure them.

**Fix.** A batch's first conclusion does not count towards its weight. `KeptGaps` shares a run's gaps between entries, also when an old log is replayed. `FindingSizes`
measures only the gaps in which a conclusion differs from the one before.

**Cost.** None known. No format changed.

**Tests.** `ConclusionBatchesTest.soAreMoreGapsThanFillABatchAndTheHeapHasThemOnce`, `FindingSizesTest.theGapsThatConclusionsShareAreMeasuredOnce`.
