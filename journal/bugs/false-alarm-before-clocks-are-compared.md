# A false alarm between hosts whose clocks had not been compared

Found by the tester of the record, a model.

**How it showed.** Two leases were 1 s apart, on machines whose clocks were 2 s apart. `WITHIN 0ms` detected them during the run. Either the timekeepers had restarted between one host's retirement and the other's return, or the two reached different timekeepers.

**Cause.** Any timekeeper's answer let a host's pages go, even if it knew no other host. The ledger looked for hosts with no common reference only at the finish, and a breach retracts nothing.

**Fix.** The ledger looks at each report, which comes before the host's pages. The breach is withdrawn once the hosts are compared. It ends once all that remain have been, since a breach of the whole run would stop all later detections between hosts after one power cut. Reports from before version 8 take no part. A shipper reports its second timekeeper at once, and not 3 s later.

**Cost.** One more commit for each host and run. Two hosts whose first answers come from different timekeepers are in a breach until the next report. A base that is made during such a breach may keep its gap. An uncompared host that is silent keeps the breach open until it returns or is abandoned. The breach applies to every pair, so detections are lost: [a real overlap between two compared hosts becomes a gap](uncompared-host-hides-overlap.md) while a third is uncompared.

**Mended later.** A host that loses power or is abandoned has not reported its last time, so the breach [ended too early](uncompared-host-ahead-false-alarm.md) for a clock that was far ahead.

**Test.** `ClockRulesTest.hostsAreInABreachUntilTheyHaveBeenCompared` and those after it, and `ClockWatchTest.theLedgerHearsAtOnceOfEachTimekeeperThatHasComparedAHost`.
