# A stack overflow was logged as a full spool

Found by a tester of the probes, a model.

**How it showed.** A Java program with `vector` stamps caught a `StackOverflowError` from its probe, which logged "the spool of a is full". It was nearly empty.

**Cause.** The housekeeper warned of any gap that it found open. That of an overflow is open for a moment, or until the next call if its mending overflows too.

**Fix.** It warns only once the spool has refused a record. It costs nothing.

**Tests.** `StackOverflowTest`; `SpoolTest.aGapEndsThoughTheApplicationsLoggingThrows` for the true warning.
