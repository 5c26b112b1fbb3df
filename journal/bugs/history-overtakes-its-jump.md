# History overtook the news that its clock was set

Found by the tester of the clocks, a model.

**How it showed.** A clock was set while its shipper was cut off for 4 s. A flag that was up for 0.4 s was detected under `FOR 20s`.

**Cause.** Pages waited for the report, or for the first comparison, for only a second.

**Fix.** They wait until the report is committed. Only that run's pages wait. The shipper also looks at the clock again between writing pages and sending them.

**Cost.** A host's first pages in a run wait for a comparison and a commit. While the ledger has no majority, they stay in the spool, as do those after a jump.

**Test.** `ClockWatchTest.pagesWaitForAsLongAsTheLedgerLacksAJump` and `pagesWaitForAsLongAsNoTimekeeperAnswers`.
