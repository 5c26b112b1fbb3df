# A shipper's restart turned an old jump into a long breach

Found by the tester of the clocks, a model.

**How it showed.** After a recorded jump of 50 ms, a restart made a breach from the creation of the spool, and counted the jump twice.

**Cause.** The new shipper found the jump again in a spool's header, and nothing said that it was known.

**Fix.** Shippers report sightings of the setting, which add up in any order. One that agrees with its neighbour in the ledger adds no jump.

**Cost.** That of [keeping the sightings](jump-between-two-spools-unnoticed.md).

**Test.** `ClockRulesTest.aJumpThatALaterShipperFindsInASpoolIsNotCountedAgain`.
