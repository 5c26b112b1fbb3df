# `notify --run` and `export` exited with 0 for a run that could not be checked

The tester of the latest fixes, a model, found it.

**How it showed.** A run outgrew its node's heap, and then had an overlap. After 30 s `notify --run` exited with 0, having delivered nothing, and `export` wrote a file. With a larger heap the detection came.

**Cause.** The gap `could not be checked` concludes a watch, so that waits end. Both commands took a concluded run for a checked one.

**Fix.** `notify --run` delivers what there is, and then exits with 4 and names the watch. A node of a cluster refuses the export, as it does while the run is being checked. `report` exits with 3 there, as for any gap, and the manual now says so.

**Cost.** Such a run cannot be exported until it is checked or the watch is removed. `run --export` still keeps it, since its history would otherwise be gone.

**Test.** `FailedCheckersTest.aNotifierDeliversAndThenFailsIfAWatchWasGivenUp` and `ExportWriterTest.aWatchThatWasGivenUpStopsTheExportUntilACheckerGetsThrough`.
