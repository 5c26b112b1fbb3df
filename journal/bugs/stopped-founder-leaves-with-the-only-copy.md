# A stopped founder left with the only copy

Found by the tester of `twins`, a model.

**How it showed.** A cluster of one grew to three. The founder was stopped before its history had been copied, and `cluster leave` exited with 0. Of 804 MB, 185 were left.

**Cause.** `CopyHandover` took confirmed bytes to be on two stores, so that one silent node hides none. A cluster of one confirms a single copy, and the second may be on a disk that was just replaced.

**Fix.** The ledger notes which runs had begun when a member was last alone. For those, that member's silence counts as [two silent nodes](two-silent-nodes-leave-with-the-only-copies.md) do.
The leave of any silent node also waits until the others have what is listed, in runs with no retention and no loss.

The test showed a twin. A node that is started again for its leave does not know which pages of its log were confirmed, so it reported none of them, and left at once.
A store's copies now include what its log held at the start (`RecoveredBytes`).

**A replaced disk.** If the second copy's disk was replaced and the history was not yet listed, no length showed that the silent node had the only copy. Now a member whose store starts empty keeps a file (`Refill`)
until it has heard from every store and lacks nothing that they offer. Meanwhile it counts as a second silent node. So when one node is dead for good and another's disk is replaced, the dead one leaves only once the runs have their verdicts, or an empty node is started at its address.

That file has since given way to [a wider rule](leave-beside-an-old-backup-loses-history.md).

**Cost.** The ledger does not learn when the copying is done. So a dead founder cannot leave while a run from before the growth is unfinished or has no watch, unless an empty node is started at its address.

**Tests.** `LeaveTest.aStoppedFounderStaysWhileItMayHaveTheOnlyCopy` and `aStoppedNodeStaysIfTheOtherCopyHasGone`, `aStoppedNodeStaysIfTheOthersLackListedHistory` and `aDeadNodeCanGoOnceTheReplacedDiskHasBeenFilled`.

**Two more ways,** found by the tester of the newest fixes, a model. Once a node could start with a log that it cannot read, a silent node could leave with the only readable copy: such a store now counts as refilling.
And the refilling node could leave first, which took the doubt with it: it now stays while a node is silent. The tests are `RefillTest` and `LeaveTest.aReplacedDiskCannotTakeItsDoubtAwayWithIt`.

**Since replaced.** The ledger now [records what was confirmed](../recorded-lengths.md). The mechanism above is gone, and so are its stalls.
