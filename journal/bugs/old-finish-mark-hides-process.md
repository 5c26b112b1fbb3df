# Another cluster's finish mark turned probes off

Found by the tester of `probes`, a model.

**How it showed.** A run's name was used again on a new cluster. A process that opened before the run started found the old `finished` file, and recorded nothing.
Its restart filled its place on the roster, and the run ended `never-held`.

**Cause.** The mark stayed until the new run was known, and a probe that obeyed it left no trace.

**Fix.** A shipper removes the mark as soon as a majority says that the cluster has no such run. A probe cannot tell whose mark it is, so both probes now leave
the file `turned-away`. In a directory whose run has not been marked finished, that file becomes a lost gap.

**Cost.** A process that really came late to the old run also gives the new run of that name a gap. Probes of earlier releases leave no trace.

**Tests.** `NamesakeRunsTest.aShipperClearsTheFinishMarkOfAnotherCluster` and `aProbeThatObeyedSuchAMarkIsAGap`; both probes' tests of opening after the finish.
