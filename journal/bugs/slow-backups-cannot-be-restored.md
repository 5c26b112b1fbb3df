# Slow backups of a cluster with observers cannot be restored

Found by the tester of `observers`, a model.

**How it shows.** Four nodes are backed up one at a time, and one voter's copy takes 45 s. After the restore no node serves, though each voter is vouched for.

**Cause.** After 30 s the observer takes that voter's seat (`Leadership.makeRoom`), so the best log names a voter that no backup holds. `VoteAdmission.obstacle` waits for it, whatever the user's word.

**Fix.** A vouched disk needs an answer from every voter's address, not every voter's disk. If the disks that answer are a majority of the best log's voters, they come in best first, as before.
If every voter's copy was slow, no such majority exists. The best log then gets an entry that names its own voter as the only one (`StoredLog.append`), and the others join as new members.
It does so only when it is vouched for, every address that anyone names has answered for 2 s, and those who vote are no quorum. An old disk that is not yet vouched for holds both ways up, since it may be the best.

**Cost.** For the few seconds until the others are seated, commits have one copy.

**Tests.** `SlowBackupTest`, `LostMajorityTest`.
