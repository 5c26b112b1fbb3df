# `abandon` cut off confirmed history that only silent nodes had

Found twice by the tester of the newest cluster fixes, a model.

**How it showed.** A run settled as `incomplete` with no detection, though the match was in history that came back with its nodes. Once the only two stores that knew the history were down.
Once its store was leaving, and another node had been restarted since.

**Cause.** The doubt was worked out for each known history, from its holders. A history that no answering node had was taken not to exist, and former holders were kept only in memory.

**Fix.** Every member counts as a holder, as in a leave. A loss waits while any silent node may have a last copy. `ReplicaSets` is gone.

**Cost.** On over three nodes, a loss now waits whenever two are down, and not only when both hold that history.

**Test.** `StoreCensusTest.twoSilentNodesMayHaveAHistoryThatNoOtherKnows`. Its earlier form took a history with three answering holders for certain, which a moved copy refutes.

**Since replaced.** The ledger now [records what was confirmed](../recorded-lengths.md). The mechanism above is gone, with its tests.
