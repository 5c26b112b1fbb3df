# A kill during a start made an intact disk count as a copy

Found by the tester of the stores, a model.

**How it showed.** With one voter down, another was killed as it started. It then waited for all voters, "as its files
are a copy".

**Cause.** A start replaced the anchor's link, and recorded the new one several syncs later. It likewise erased the note
in memory before it wrote the next.

**Fix.** The old link stays, under another name, until the new one is recorded. The note is replaced by a rename.

**Cost.** One more sync in each start.

**Tests.** `FailedWriteTest.aStartThatFailsToRecordItsAnchorMakesNoCopy`.
