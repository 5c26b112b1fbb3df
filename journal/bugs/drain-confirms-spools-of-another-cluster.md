# A shipper that refused a run's spools vouched for them on SIGTERM

Found by the tester of `operator`, a model.

**How it showed.** A host kept spools of another cluster's run of the same name, and the new processes wrote beside them. Its shipper rightly
shipped none, but looked healthy in `status`, exited with 0, and took its host out of the run, which ended `never-held`.

**Cause.** Retiring looked only at the runs that were being shipped, and then counted for every run.

**Fix.** `RunIntake` accounts for every directory: it is shipped, holds nothing unshipped, or is held back with a reason that `status` shows.
With any held back, `Retirement` leaves only the runs of which all is shipped, and the shipper exits with 3. If a user then deletes the directory, a note outside it turns that into a gap.

Taking over a namesake's empty directory deleted it, which could race with a probe that was opening. It is now cleared in place.

**Cost.** Unshipped spools of a run that never started keep the host on the list until they are deleted. A stop with SIGTERM takes two more round trips to a majority.

**Tests.** `NamesakeRunsTest.aShipperThatRefusesARunsSpoolsNeverVouchesForThem`, `HostIdentityTest.spoolsOfAnUnknownRunKeepTheHostListedButHoldUpNoOtherRun`.
`ShipperTest.spoolsOfAnotherClustersRunAreNotShipped` demanded that such a shipper retire; it now demands that it does not.
