# A breach never ended once the host with the wrong clock had left

Found by the tester of the clocks, a model.

**How it showed.** Two leaders on good clocks, 20 s after that host had retired, gave a gap.

**Cause.** Only the shipper process that had begun a breach could end it.

**Fix.** A shipper says when it has been calm for 3 s: at first, after a breach, and again if the hosts change after one. The ledger then ends the breaches of shippers that the live run no longer waits for, with the margin that they had reported.

**Cost.** One commit for each host and run.

**Test.** `ClockRulesTest.theBreachOfAShipperThatHasGoneEndsOnceAnotherIsCalm`, for a retirement, a restart and an abandonment.
