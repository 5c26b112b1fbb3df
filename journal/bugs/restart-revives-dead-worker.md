# A restart gave a dead forked worker a new interval

Found by the tester of `probes`, a model. It came with the fix of [restart-takes-forked-childs-history](restart-takes-forked-childs-history.md), and was in no release.

**Showed as** a false alarm on a `NOT` term, after the restart of a server whose worker had outlived its master.

**Cause.** A restart ends such a child's intervals with a RESTART in the child's history. That also made every flag false, in an interval that nothing ended.

**Fix.** No process goes on in a child's history, so a RESTART there starts no interval. The checker, its bases and `verify` follow that. Writing no RESTART would leave a dead daemon's intervals open.

**Cost.** None. Only version 2 of the history marks a child.

**Tests.** `ForkedChildTest.theRestartThatEndsItsIntervalsStartsNone` and `VerifierTest.aRestartStartsNoIntervalOfAForkedChild`.
