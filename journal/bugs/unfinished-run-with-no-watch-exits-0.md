# The report of a live run with no watch exited with 0

Found by the tester of `surfaces`, a model.

**Cause.** The worst verdict of no watches was `never-held`.

**Fix.** It is `incomplete` until the run has finished.

**Test.** `EmbeddedNodeTest.aRunWithNoWatchHasNoCleanVerdictWhileItRuns`.
