# A purge during a catch-up left a voter unfed for good

Found by `RandomAdmissionTest`, which failed in about one run of 50.

**How it showed.** A node that had lost its disk was seated again, but never got its vote. It observed, and no node named a problem. Until the next
election the ledger had two working voters of three.

**Cause.** The leader took a snapshot and purged its log while it was reading a batch for that node. Ratis left the entries that it had read in its
buffer. The next batch failed an assertion on that buffer, which ended the appender, and Ratis 3.2.2 does not restart it.

**Fix.** `Batch` reads the entries, and keeps nothing between calls. It also replaces the special case for a follower whose last entry was the last to be purged.

**Cost.** None is known. It was not measured.

**Test.** `PromptAppenderTest.aReadThatFailsInTheMiddleOfABatchDoesNotEndTheAppender`. With a snapshot forced during each catch-up, 2 of 67 rejoins
were stuck before the fix, and none of 720 after it.
