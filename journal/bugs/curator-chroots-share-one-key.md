# Locks under two ZooKeeper chroots are a false alarm

Found by the tester of `clients`, a model. 0.3.0 has it too.

**How it shows.** Clients of `host/east` and `host/west` each take their own `/lock`, and are reported as holding one lock together.

**Cause.** A key is the namespace and the path. It has no chroot, and no ensemble.

**Not taken.** The chroot in the key. A watch that names a key, such as `lock["/lock"]`, would then match nothing under any chroot, and say `never-held` with no sign. One chroot is far more common than two. And one lock that is reached with and without a chroot would become a false alarm, since a client cannot read the stamps above its chroot. To set both keys would leave the false alarm on the short one.

**Fix.** As for [two Kafka clusters](kafka-two-clusters-one-key.md), a holder declares its scope, and a match across two scopes is a gap. The scope is the creation of the stamps' root node. The connect string would not do: it says nothing of the ensemble, whose clients may each name another server.

**Cost.** One more read at a client's first acquire. Paths are too many to declare, so the scope is for all keys with one prefix, and two chroots with different paths need a prefix too. Clients with different namespaces have different roots, and are not compared.

**Test.** `HandoverTest.locksUnderTwoChrootsAreAGapUnlessTheyHavePrefixes`. Its second case gave a detection.
