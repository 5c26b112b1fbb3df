# One Curator client lowered the flag under another's hold

Found by the tester of `clients`, a model.

**How it showed.** A process held a read lock through two clients, and released one. Its overlap with a writer was never held.

**Cause.** Holds were counted for each client, but the flag belongs to the probe.

**Fix.** They are counted for each flag and key, across the JVM.

**Test.** `CuratorOwnershipTest.aProcessHoldsAPathWhileAnyOfItsClientsDoes`.
