# A store that was replaced and put back vouched for bytes that it lacked

Suspected from the code by a model, and then shown on three real nodes.

**How it showed.** B was stopped, and started on an empty directory, at the same path or another. It confirmed history with A while C was down. A died, and B's old directory was put back.
`cluster leave` of A ended with 0, and that history was gone.

**Cause.** The mark of a stop was named by an id on the disk, so a start on other files neither found it nor used it up.

**Fix.** The [mark](killed-store-keeps-a-dead-node.md) is named by the cluster and the node's address. A start on files that have not reached it erases it before the store confirms anything.
Such a start also draws a new `lineage`, so files that have served on another machine do not match the mark that stayed on this one.

**Still open.** If the stand-in ran with another `/dev/shm`, and the old directory returns to the old one with no reboot, nothing on that machine has changed. The ledger would have to record each member's lineage. That was not tried.

**Tests.** `RefillTest.aStoreThatWasReplacedForAWhileIsADoubt` and those after it, of which `soIsOneThatHadAStandInOnAnotherMachine` is expected to fail.

**Since replaced.** The ledger now [records what was confirmed](../recorded-lengths.md). The mechanism above is gone, and so is what was still open.
