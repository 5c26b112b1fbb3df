# A run's named hosts have no limit

Found by the tester of the operator's tools, a model.

**How it showed.** `start` took 90,000 named hosts, each of which is a gap of every watch in a report.

**Cause.** Only the size of a request limited them.

**Fix.** `start` and `finish` refuse to make a run await more than 10,000 hosts. The node checks that before the commit, so entries of earlier releases replay as they did.

**Cost.** A `start` or `finish` with over 10,000 hosts, which 0.4.0 took, is now refused. The time of the check was not measured.

**Test.** `OperatorSurprisesTest.aRunWithFarTooManyNamedHostsIsRefused`.
