# A stopped `notify` exited with 0

Found by the tester of the operator's tools, a model, on real programs.

**How it showed.** `notify --run` got SIGTERM with a detection undelivered, and exited with 0.

**Cause.** The command did not ask why its loop had ended.

**Fix.** It exits with 128 plus the signal's number if it is stopped before its run's end, or while a delivery is failing. Without `--run`, a stop is otherwise its normal end.

**Cost.** A script that stops `notify --run` and expects 0 must change.

**Test.** `NotifierTest.aStopWithADetectionUndeliveredIsNoSuccess`.
