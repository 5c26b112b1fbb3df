# A shipper vouched on SIGTERM for a directory that it could not read

Found by the tester of `operator`, a model.

**How it showed.** The application ran as another user. The operator stopped the shipper to correct that, it exited with 0, and the run ended `never-held`.

**Cause.** The failure to open the run's directory was logged and dropped, so retiring found nothing to wait for.

**Fix.** A look at the spools that met any failure does not [cover everything](drain-confirms-spools-of-another-cluster.md), so the host stays, and the shipper exits with 3.

**Cost.** None.

**Test.** `HostIdentityTest.aDirectoryThatCannotBeReadIsNotVouchedFor`.
