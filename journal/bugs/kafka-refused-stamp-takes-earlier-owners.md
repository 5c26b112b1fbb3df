# Refusing an expelled member's stamp lost those of the owners before it

Found by the tester of `clients`, a model. It came with [an earlier fix](kafka-first-read-hides-expelled-owner.md), and was in no release.

**How it showed.** An expelled member let go during its successor's slow first read. That overlap was rightly reported, but so was one with an owner that had closed 15 s before.

**Cause.** A release replaced the stamps that it had accepted with its own. A successor that refused this one was left with none.

**Fix.** An owner also takes a stamp as it is assigned, before its flag rises, and leaves both. A repeated release leaves the stamp of the call before it instead.

**Cost.** A partition stores two stamps, so `vector` stamps reach `offset.metadata.max.bytes`, which is a gap, at half the size.

**Test.** `ReleaseStampsTest.anEarlierOwnerIsOrderedThoughTheFirstReadRefusesAnExpelledMembersStamp`.
