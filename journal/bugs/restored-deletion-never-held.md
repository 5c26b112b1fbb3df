# A deleted run that was restored ended `never-held`

Found by the tester of the operator's tools, a model.

**How it showed.** A host's first process of a run raised a flag while its shipper was down. The run was deleted, the shipper returned and deleted the spool, and a backup brought the run back. It ended `never-held`, with no gap.

**Cause.** A shipper remembered only the runs that it had taken up, so it vouched for this one's empty directory.

**Fix.** It also remembers a run whose spools or marks it deletes, unless it remembers one of that name already.
The next tester found that the first fix missed a directory which 0.3.0 had claimed, and marks with no spool. It also told names apart by `hashCode` alone, and now does by a digest.

**Cost.** The ledger keeps no start time of a deleted run. So if a restore frees that name and a new run takes it, that run has a needless gap for the host.

**Test.** `NamesakeRunsTest.spoolsThatWentWithADeletedRunBeforeTheyWereTakenUpAreAGap`.
`aNewRunOfThatNameHasLostNothing` shows the cost, and is expected to fail.
