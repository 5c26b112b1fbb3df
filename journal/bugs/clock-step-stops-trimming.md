# One step of a clock stopped a run's trimming for good

Found by the tester of the last fixes, a model. It was caused by [an earlier fix](never-held-after-clock-set-apart.md).

**How it showed.** A host's clock was stepped by 12 ms, after the run's other host had retired or after its only host had rebooted. The breach never ended, so a run with a `WITHIN` watch and a retention trimmed nothing more.

**Cause.** The shipper waited for agreement with another clock, and could not know that none was left.

**Fix.** After 3 s with no finding, the shipper reports the lasting breach as calm. The ledger ends it if the run waits for no other host's clock, either then or when the last such host goes. The ledger keeps the breach, and opens it again if another clock reports or this one is set again, since the two have yet to agree.

**Cost.** One more commit for each such step. A breach that is opened again also covers the time in between. A lasting breach has two more fields in version 8 of the ledger.

**Still open.** By reading, the breach stays open beside a host that has reported its clock only before version 8, even if that host has retired. Such reports name no shipper.

**Test.** `ClockRulesTest.theBreachOfAClockThatWasSetEndsIfTheOtherHostHasRetired` and the four after it. That rule [has since been replaced](breach-ends-while-a-host-is-away.md), and only replays old logs.
