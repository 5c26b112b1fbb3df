# A run never got its verdict after its spool directory was cleaned

Found by the tester of `probes`, a model.

**How it showed.** The spool was deleted under a running shipper before the finish. The shipper failed for ever to create the finish mark.

**Cause.** Nothing expected a directory to vanish.

**Fix.** Making the directory again is not enough: the list would vouch for a history that was written and deleted between two looks. So the shipper first
gives each run that waits for it a lost gap (`Doubt`), and then makes the directory and its ids again. A note outside the run's directory lets a later shipper
see that it was deleted. A history that had not ended when its file went is lost by its id.

**Cost.** Such a run ends `incomplete`, even if nothing was lost. Each run leaves one empty file in the spool.

**Tests.** `HostIdentityTest.aSpoolThatIsDeletedUnderItsShipperIsAFinalGapOfThatRunAlone` and `aRunsDirectoryThatIsDeletedWhileNoShipperRunsIsAGap`.

**Open: a run that starts before the shipper has noticed.** Take a shipper that is paused. In one execution the spool is deleted and then a run starts. In another the run starts, a process leads and closes, and then
the spool is deleted. The shipper wakes to the same files and the same ledger, and the second must not end `never-held`. The parent directory's time would tell them apart only by comparing two machines' clocks.
`CleanedSpoolTest` is expected to fail.
