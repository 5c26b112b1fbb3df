# Threads that shared a Curator multi-lock left its flag true

Found by the tester of the newest adapter fixes, a model.

**How it showed.** Four threads held an `InterProcessMultiLock` of read locks, and released it. Each later writer was a false alarm.

**Cause.** Only a mutex had a hold for each thread. Two threads of any other lock each counted a hold, and one overwrote the other's entry.

**Fix.** Each thread has its own. One that has none, and releases a lock that is no mutex, ends another's.

**Tests.** `HandoverTest.threadsThatShareAMultiLockOfReadLocksHandItOver` and `aLockOfNoThreadMayBeReleasedByAnother`.
