# A restart continued the history of a second copy

Found by the tester of the cases' twins, a model.

**Showed as** a false alarm. A second `b` came and went, as for `--check-config`. The real one later heard a handover and was killed, and its restart had forgotten it.

**Cause.** A restart took the dead history that was created last.

**Fix.** It takes the one that was last seen alive. To hear every dead namesake would take quadratic time in a pool of workers, and one restart's hold on a history would make another pass it over.

That alone was wrong after a rolling restart whose old copy left last, as the tester of the newest probes, a model, found. So a restart also ends and hears the dead copy that was created last.

**Cost.** A few milliseconds at each restart of a name that has had a second copy. Of three or more dead copies, the rest are not heard.

**Test.** `PythonProbeTest.aRestartContinuesItsOwnHistoryAndNotThatOfASecondCopy` and `aRestartHasHeardTheCopyThatReplacedAnotherThoughThatLeftLast`, for both languages.
