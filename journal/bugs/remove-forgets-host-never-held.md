# Removing a node dropped a silent host from later runs

Found by the tester of the operator's tools, a model, on real programs.

**How it showed.** A node and a shipper died, and `cluster remove --accept-loss` gave up that host's last seconds of one run. The next run did not wait for the host, and ended `never-held` over its unshipped history.

**Cause.** The removal used the command of `abandon --host`, which also takes the host off the cluster's list. The user had not named the host, and was not told.

**Fix.** The command says whether the host stays, and a removal keeps it. Entries of earlier releases replay as before.

**Cost.** If the host is gone for good, it must now be forgotten too.

**Test.** `HandoverTest.aSilentHostThatIsGivenUpWithTheLeaverIsStillAwaitedByLaterRuns`.
