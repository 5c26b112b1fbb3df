# Refusing an expelled member's stamp lost those of the owners before it

Found by the tester of `clients`, a model. It came with [an earlier fix](kafka-first-read-hides-expelled-owner.md), and was in no release.

**How it showed.** An expelled member let go during its successor's slow first read. That overlap was rightly reported, but so was one with an owner that had closed 15 s before.

**Cause.** A release replaced the stamps that it had accepted with its own. A successor that refused this one was left with none.

**Fix.** A stored stamp carries those that it replaced. A successor that refuses it judges these instead, each by its own time. If the broker has no room for them, a mark of a gap takes their place.

**Tried.** Leaving the member's previous stamp too, from its assignment or a callback that was cut short. That one can be too late as well: the member may be paused in its assignment, or repeat its release during the read.

**Cost.** A partition's metadata is about twice as long. `vector` stamps above about half of `offset.metadata.max.bytes` take a second write, and refusing one leaves a gap.

**Test.** In `ReleaseStampsTest`, the three `anEarlierOwnerIsOrderedThough…`, `aStampThatHasNoRoomForThoseItReplacesStillOrdersItsSuccessor` and `refusingAStampThatHadNoRoomForThoseItReplacedLeavesAGap`.

**Since then.** The marks, the waits for a late stamp and the dates of stamps are gone, with their tests. A stamp that may be missing is a doubt: see [turns](../handover-turns.md). `GroupMemberTest` tests that.
