# A crash of one store makes a dead node's leave and a loss wait

Found by the testers of the operator's tools and of the newest cluster fixes, models. It came with [the doubt of every start](leave-beside-an-old-backup-loses-history.md).

**How it showed.** One node was dead, and another had been killed and restarted. The dead one could not leave, and an abandoned history got no verdict, until an empty node was started at its address.
The same follows a reboot, or if the run began when the dead node was the only one.

**Cause.** Only a stop in good order proves that a store is no old copy, and the doubt ends only once every member has been heard.

**Still open.** It is kept, since the old bug lost data. After a kill the answer can be known, from a note in shared memory that follows each sync. That was begun, but not tested enough to keep.

**The proof has a hole too.** A start on another directory does not use up the mark of the last stop. So a store that was replaced, and is put back with no reboot in between, vouches for bytes that it lacks.

**Tests,** expected to fail: `LeaveTest.aDeadNodeCanGoThoughTheOtherHolderHasBeenKilledSince`, two in `AbandoningBesideADeadNodeTest`, and `RefillTest.aStoreThatWasReplacedForAWhileIsADoubt`.
