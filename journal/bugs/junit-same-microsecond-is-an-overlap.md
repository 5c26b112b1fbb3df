# WITHIN 0ms failed a correct unit test

Found by the tester of the connectors, a model.

**How it showed.** One thread lowered one probe's flag and at once raised another's, and they were reported.

**Cause.** Times are kept to the microsecond, and equal ones count as an overlap.

**Fix.** In Java and Go, a probe that reads the clock in the same microsecond as another probe of its program waits for the next one. A first fix slowed each call of a `TestRun`'s probes instead, and left out programs that open several probes by themselves. Python's probe was not changed.

**Not taken.** Taking a tie for no overlap. That would miss a true one within a microsecond.

**Cost.** In a program that has opened several probes, each change updates one shared word, and can wait for up to a microsecond. It was not measured.

**Tests.** `CutwatchExtensionTest.turnsThatOneThreadTakesNeverOverlapInRealTime`, `ProbeClockTest`, and Go's `TestProbesThatTakeTurnsNeverShareAMicrosecond` and `TestAnOpenedProbeReadsTheSharedClock`. Each was seen to fail with its part of the fix taken out.
