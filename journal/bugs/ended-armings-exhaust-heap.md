# Ended armings still ran a node out of heap

Found by a tester of the cluster, a model.

**How it showed.** A node with 1 GiB, 300 processes and two `ALL` watches died after about 545 re-armings.

**Cause.** An ended arming is allowed 1.6 KB for each term, and took 3 to 8 KB. A `FixedMatcher` that had its match kept two things that grew with the history:
a decoded block in each cursor, and the queue of its search, with an entry for each interval that it had dropped.

**Fix.** Cursors [keep no block](heap-grows-with-ended-processes.md). A matcher that is done frees its queue.

**Cost.** None.

**Not measured.** An ended arming that has no match, and waits for a process, keeps its queue.

**Test.** `SpentWatchesTest`.
