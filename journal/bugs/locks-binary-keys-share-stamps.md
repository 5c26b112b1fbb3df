# Locks with binary keys shared their stamps

Found by the tester of the probes and adapters, a model.

**How it showed.** Two writers under different locks ended never-held.

**Cause.** The name in the store was a digest of UTF-8, which has `?` for each lone surrogate of a binary key.

**Fix.** The digest is of the key's chars.

**Cost.** None.

**Test.** `StampedLocksTest.locksWithDifferentBinaryKeysDoNotShareStamps`.
