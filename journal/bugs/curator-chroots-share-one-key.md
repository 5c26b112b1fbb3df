# Locks under two ZooKeeper chroots are a false alarm

Found by the tester of `clients`, a model. 0.3.0 has it too.

**How it shows.** Clients of `host/east` and `host/west` each take their own `/lock`, and are reported as holding one lock together.

**Cause.** A key is the namespace and the path. It has no chroot, and no ensemble.

**Not taken.** The chroot in the key. A watch that names a key, such as `lock["/lock"]`, would then match nothing under any chroot, and say `never-held` with no sign. One chroot is far more common than two. And one lock that is reached with and without a chroot would become a false alarm, since a client cannot read the stamps above its chroot. To set both keys would leave the false alarm on the short one.

**Test.** `HandoverTest.locksUnderTwoChrootsDoNotOverlap` is expected to fail.

**Closed since,** as [a limit](../handover-turns.md#what-no-adapter-can-tell-apart). `withKeyPrefix` tells the two apart: `HandoverTest.locksUnderTwoChrootsShareAKeyUnlessTheyHavePrefixes`.
