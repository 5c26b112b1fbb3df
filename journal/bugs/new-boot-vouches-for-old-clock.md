# A host's new boot vouched for its old boot's clock

Found by the tester of the clocks, a model.

**How it showed.** A host that was 10 minutes slow rebooted while the nodes restarted. The run ended `never-held`, with no breach.

**Cause.** The ledger added up references by the host's name. A shipper also gave them only when it listed or retired, so a boot that lost power had none.

**Fix.** They are kept for each boot and spool root, and are committed before the first page. A spool of an earlier boot does not bring the new boot's clock into the run.

**Cost.** About two more commits for each host and run, and one for each new timekeeper.

**Test.** `ClockRulesTest.aNewBootDoesNotVouchForTheClockOfTheOld`.
