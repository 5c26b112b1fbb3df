# A crash of one store makes a dead node's leave and a loss wait

Found by the testers of the operator's tools and of the newest cluster fixes, models. It came with [the doubt of every start](leave-beside-an-old-backup-loses-history.md).

**How it showed.** One node was dead, and another had been killed and restarted. The dead one could not leave, and an abandoned history got no verdict, until an empty node was started at its address.

**Cause.** Only a stop in good order proved that a store is no old copy, and the doubt ends only once every member has been heard.

**Fix.** `StoreMark` replaces the mark of the stop. While a store has no doubt, a note in `/dev/shm` follows its files: the length and checksum of each log as of its last sync, and a sum over the segments' fingerprints.
A sync is noted before anyone hears of it. The note is made from what the store wrote, never from a later look, so files that are set back under a running store do not match either. A start looks again once it has read them. The ledger's mark uses the same `MemoryNote`.

**Still open.**

- After a reboot. A disk then looks the same as a copy of it from a moment earlier, and only the dead node knew what the two had confirmed since. To know, each confirmation would have to reach a third node.
- If the run began when the dead node was the only one. This can be known: the ledger would have to record that its single copies have been copied since. That is a new command, and was not tried.

**Cost.** A CRC-32C of the bytes that go to the log, and a write of a few dozen bytes to shared memory at each sync. A start reads the log up to four times more, and the end of each segment twice. Each segment takes about 200 bytes more of heap.

**Tests.** `LeaveOfADeadNodeTest.aDeadNodeCanGoThoughTheOtherHolderHasBeenKilledSince`, `AbandoningBesideADeadNodeTest.afterAKill`, and `StoreMarkTest`, which tries a kill before and after each change of a file.
Expected to fail: two in `AbandoningBesideADeadNodeTest`.

**Since replaced.** The ledger now [records what was confirmed](../recorded-lengths.md). The mechanism above is gone, and so are its stalls.
