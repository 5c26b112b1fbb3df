# WITHIN 0ms failed a correct unit test

Found by the tester of the connectors, a model.

**How it showed.** One thread lowered one probe's flag and at once raised another's, and they were reported.

**Cause.** Times are kept to the microsecond, and equal ones count as an overlap.

**Fix.** Each call of a `TestRun`'s probe outlasts the microsecond that it recorded.

**Not taken.** Taking a tie for no overlap. That would miss a true one within a microsecond.

**Cost.** A microsecond for each call in a test. A program that opens several probes in one JVM by itself can still have such a tie.

**Test.** `CutwatchExtensionTest.turnsThatOneThreadTakesNeverOverlapInRealTime`.
