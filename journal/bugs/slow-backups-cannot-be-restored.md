# Slow backups of a cluster with observers cannot be restored

Found by the tester of `observers`, a model. **Open:** no fix has been tried.

**How it shows.** Four nodes are backed up one at a time, and one voter's copy takes 45 s. After the restore no node serves, though each voter is vouched for.

**Cause.** After 30 s the observer takes that voter's seat (`Leadership.makeRoom`), so the best log names a voter that no backup holds. `VoteAdmission.obstacle` waits for it, whatever the user's word.

**Test.** `SlowBackupTest`, expected to fail.
