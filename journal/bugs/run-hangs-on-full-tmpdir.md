# `run` never ended on a full temporary directory

Found by the tester of `clients`, a model.

**How it showed.** The program had exited, and `run` waited for ever for its own store to find room.

**Cause.** The embedded store waits for space as a cluster's does.

**Fix.** Once it has failed to write for 10 s of a wait for verdicts, the wait ends with the cause. `run` then [gives its report](run-gives-no-report-after-a-failure.md).

**Test.** `EmbeddedNodeTest.aStoreThatCannotWriteEndsTheWaitWithItsCause`.
