# Threads that shared a Curator multi-lock left its flag true

Found by the tester of the newest adapter fixes, a model.

**How it showed.** Four threads held an `InterProcessMultiLock` of read locks, and released it. Each later writer was a false alarm.

**Cause.** Only a mutex had a hold for each thread. Two threads of any other lock each counted a hold, and one overwrote the other's entry.

**Fix.** Each thread has its own. One that has none, and releases a semaphore mutex, ends another's.

**Still open.** Other locks do not say whether another thread may release them. The next tester found that a release which Curator refused ended the holder's hold, and hid an overlap.
Now that needs the holder's own wrapper, as it did in 0.3.0: `norDoesOneThroughTheHoldersWrapper` is expected to fail. Taking the hold back after the refusal would race with the holder's release.

**Tests.** `HandoverTest.threadsThatShareAMultiLockOfReadLocksHandItOver`, `aReleaseThatCuratorRefusesEndsNoHold` and `aLockOfNoThreadMayBeReleasedByAnother`.

**Closed since.** A release that the lock is known to refuse lowers nothing, and any other refusal [takes the hold back](../handover-turns.md#when-the-adapter-cannot-tell-whether-ownership-ended), unless the holder has released it meanwhile. `norDoesOneThroughTheHoldersWrapper` passes.
