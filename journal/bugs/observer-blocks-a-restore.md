# What an observer had seen blocked a restore

Found by the tester of `operator`, a model.

**How it showed.** Four nodes were backed up one at a time, the observer last, and restored as documented. Every voter waited for ever for "a voter that has entry 1459".

**Cause.** An observer saves how far it has seen each voter get, but keeps no log. So its backup had evidence of entries that no backup had. A follower that lags at its backup can do the same.

**Fix.** An old disk that is vouched for still waits until all voters are back with their disks. Nobody else can bring the entries then, so they go on from the best log, and warn of what is given up.
The evidence would have made the same disks count as old at their next restart, so a sighting [counts only in its era](late-observer-stops-restored-voters.md).

**Cost.** A user who restores and vouches for older backups than were meant gets a warning, where the voters used to wait.

**Test.** `RestoreWithObserverTest.whatAnObserverHasSeenHoldsUpNeitherTheRestoreNorTheNextRestart`.
