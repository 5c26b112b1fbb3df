# A disk that had once filled was never trimmed again

Found by the tester of `operator`, a model.

**How it showed.** In a run with a retention, trimming was held back until one node's disk filled. The others then shrank to 20 MiB. That node kept 223 MiB, all of it trimmed, and stored nothing new.

**Cause.** A trim first writes the run's `starts` file, and then shorter segments. `Headroom` refused both, as it refuses any history once the ledger has taken a little of its part.

**Fix.** Those files go through `Disk.forFreeing`, and need leave only as much as they take, up to 8 MiB.

**Cost.** A segment that is written again can take most of the ledger's room for a moment.

**Test.** `FullDiskTrimTest`.
