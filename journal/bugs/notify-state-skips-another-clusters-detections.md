# `notify --state` skipped a new cluster's detections

Found by the tester of `operator`, a model.

**How it showed.** With the state of an earlier cluster, `notify` delivered nothing of a new run with an old name, and exited with 0.

**Cause.** A cursor was a run's name and a sequence number.

**Fix.** A cluster's id would not do, since a restore keeps it. State format 2 has a hash of the last detection delivered, which is read again before each page.
If it is missing or another, the run starts over. A hook that fails for one run now pauses that run alone.

**Cost.** After a restore, detections come twice. A restored run whose detection at the cursor is the very same one passes for unchanged, and so does a cursor of format 1 that is not past the end.

**Tests.** `OperationsIT.aStateFromAnotherRunOfTheSameNameHidesNothing` and `aStateOfVersion1IsGoneOnFromUnlessItIsPastTheEnd`.
