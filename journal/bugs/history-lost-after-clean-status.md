# A node that had copied nothing looked clean

Found by the tester of `storage`, a model.

**How it showed.** New nodes could not dial the old stores. `status` was clean at each step of the documented replacement, and all history went with the old machines.

**Cause.** A store counted as missing only what its peers had offered, so one that had heard from nobody missed nothing.

**Fix.** A store ends its first round of offers with `AllTold`, for one list of members. Until the follower has that and has looked at the offers, `status` gives it a problem
that names the other store. A node that is down is left out, since it has a problem of its own. The leave is [guarded](leaves-in-a-row-lose-history.md) too.

**Cost.** `status` is clean about half a second later after a start or a change of members.

**Tests.** `StoreTest.aStoreKnowsThatNothingIsMissingOnlyOnceItsPeersHaveToldAll` and `LeaveTest.aNodeStaysUntilItsCopiesAreElsewhereAndTheStatusSaysWhy`.
