# Two `cluster up` at once wrecked the directory

Found by the tester of `operator`, a model.

**How it showed.** One command exited with 0, the other deleted its nodes' files, and `cluster down` stopped nothing.

**Cause.** Founding took no lock, and the loser cleaned up.

**Fix.** `up` and `down` hold a lock on the directory. The second `up` waits, and then finds the cluster.

**Test.** `OperationsIT.twoUpsAtOnceGiveOneClusterThatDownStops`.
