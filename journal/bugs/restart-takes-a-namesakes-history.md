# A restart continued the history of a second copy

Found by the tester of the cases' twins, a model.

**Showed as** a false alarm. A second `b` came and went, as for `--check-config`. The real one later heard a handover and was killed, and its restart had forgotten it.

**Cause.** A restart took the dead history that was created last.

**Fix.** It takes the one that was last seen alive. To hear every dead namesake would take quadratic time in a pool of workers, and one restart's hold on a history would make another pass it over.

**Limit.** If the second copy outlives the first, it counts as the process, as in a rolling restart.

**Test.** `PythonProbeTest.aRestartContinuesItsOwnHistoryAndNotThatOfASecondCopy`, for both languages.
