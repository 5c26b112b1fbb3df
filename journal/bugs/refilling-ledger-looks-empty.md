# A node whose table had failed saw an empty ledger

Found twice by the tester of `core`, a model.

**How it showed.** One disk filled during a flood of detections. That node told `report --follow` that its run did not exist, and `status` showed a cluster of one.
A `cluster leave` that it was carrying out removed the node at once, with no copy handed over.

**Cause.** After a failure of its table, a node empties its ledger and applies the log again. Every reader saw that emptied state, and only three guarded against it.

**Fix.** No reader can see it any more. `LedgerState` shows the earlier catalog until the refill is as far, so the node only seems to lag, which every reader already allows for.
Detections, which are in the table, cannot be read meanwhile. If the refill meets a later era, the cluster may have been restored, so the log is shown as it is.

**Cost.** The catalog is in the heap twice during a refill.

**Test.** `ReplicaTest`.
