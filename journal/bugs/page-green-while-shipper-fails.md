# The page said "Keeping up" while a shipper could not read a spool

Found by the tester of `clients`, a model.

**How it showed.** The shipper and one process ran as one user, and a second process as another. Both led. `status` said `FAILING`, but the page was green and the watch read "not so far".
`/metrics` showed nothing wrong. `finish --roster-seen` waited and printed only "checking two-leaders: 0 detections", and the report advised starting a shipper that was running.

**Cause.** Only `status` read a host's problem. In the same way a node's problem, such as a full disk, left "not so far" standing even when no other node could do its work.

**Fix.** The page says "Shipping fails on HOST" with the reason, and its watches read "not known". They do so too unless a majority of the nodes is up with no problem.
`cutwatch_host_problems` is new. Every command that waits for verdicts names an awaited host whose shipper is away or failing, with the reason. The gap's advice covers both.

**Cost.** A shipper does not say which run its problem concerns, so trouble with one run's spool makes the watches of every live run read "not known". So does a harmless problem on half of the nodes.
`run` still waits until the spool can be read, or it gets a signal.

**Test.** `CurrentPageTest.aShipperThatCannotReadASpoolIsNotKeepingUp` and `aWatchIsNotKnownWhileTheOnlyNodeCannotWrite`, `LauncherIT.runSaysWhichSpoolItWaitsFor`,
and `OperationsIT.aForgottenHostHoldsUpNoLaterRunAndHidesNothingFromAnEarlierOne`.
