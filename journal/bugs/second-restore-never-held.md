# Restoring one backup twice gave a false `never-held`

Found by the tester of the operator's tools, a model, on real programs.

**How it showed.** A run was detected after a backup, and its spools were deleted. The first restore gave it a gap. After a second restore it ended `never-held`.

**Cause.** The shipper cleared the signs of a loss once the ledger had it. The ledger was then the only record, and the next restore took that away. A single restore did the same to the gap of a deleted spool.

**Fix.** Before it clears the signs, the shipper leaves an empty file in `runs-taken/` for that kind of loss. It reports each such loss again just before it vouches for the run. The ledger ignores a repeat.

**Cost.** One file and one request for each loss.

**Test.** `NamesakeRunsTest.historyThatWasLetGoAfterTheBackupIsAGap`, with two restores.
