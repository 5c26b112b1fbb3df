# A silent node left just after the second copy was set back

Suspected from the code by a fixer, a model, and then shown on five real nodes.

**How it showed.** History was confirmed on A and B while C was down. A was killed, B was put back from a backup, and C returned. `cluster leave` of A ended with 0, and that history was gone.

**Cause.** Only an empty or unreadable store knew that it might have lost bytes. An old copy passed for the second of two.
`StoreCensus` had the same fault in more ways: it took one silent holder to hide nothing, even beside a replaced disk, or when that holder had confirmed single copies as the only node.
So an abandoned history could count as lost from before bytes that were only out of reach.

**Fix.** The doubt is now the default. Every start has it, until the store has all that every other store has (`Refill`). The one exception is proved: a stop in good order leaves a random id on the disk and in `/dev/shm`,
and the next start uses that up (`StopMark`). The file `refilling` is gone. One rule, `Witnesses`, replaces the two guards of `CopyHandover` and the count in `StoreCensus`:
a silent node may have the last copy if a second node does not vouch either, or if it was once alone.

**A flipped bit,** found by the tester of `operator`, a model, lost history in the same way: only a read error counted as a doubt. Now each file that the store finds damaged starts one, and the mark has a checksum of the log, where damage passes for a torn end.

**After an upgrade,** the same tester found, a node that was dead already cannot leave during a run. That stays: a store that 0.3.0 has stopped and a backup of it are the same files. Remove dead nodes before the upgrade.

`StopMark` has since given way to [a mark that also covers `kill -9`](killed-store-keeps-a-dead-node.md), which took the crash out of the cost below.

**Cost.** If one node is dead for good and another crashes or reboots, the dead one leaves only once the runs have their verdicts, or an empty node is started at its address.
The verdict on an abandoned history of theirs waits for that node too. Each stopped node leaves a few bytes in `/dev/shm`, and a stop and a start each read the log once more.

**Tests.** `LeaveOfALastCopyTest.aStoppedNodeStaysIfTheOtherCopyHasGone` and `aDeadNodeCanGoThoughTheOthersHaveBeenRestartedSince`, `RefillTest`, `StoreCensusTest.oneSilentHolderIsADoubtBesideARefillOrIfItWasAlone`.

**Since replaced.** The ledger now [records what was confirmed](../recorded-lengths.md). The mechanism above is gone, and so are its stalls.
