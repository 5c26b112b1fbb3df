# A stamp store that failed over to older data gave a false alarm

**How it showed.** A replica of Redis lacked the last holder's stamp. The next holder found the stamp before that, with no claim beside it, and the two were reported.

**Cause.** Nothing said that the data was of another server.

**Fix.** Each lock's set also names the `run_id` of the server process that wrote it. The script hides the present one, so a holder sees a name only after a failover or a restart. It takes that for a claim, records a doubt, and removes it with its stamp. The wrapper did not change. PostgreSQL's table is unlogged, so a failover empties it, and etcd loses no commit.

**Not taken.** The id of the replication stream. It also changes when a server has had no replica for an hour.

**What stays.** A store that is handed a backup and cannot tell. Take one execution in which `a` held the lock between two turns of `b` and the backup undid its stamp, and one in which `a` wrongly went without the lock's store. `b` reads its own stamp in both. A gap would have to replace every match that did not overlap in real time, and `WITHIN 0ms` already asks for that.

**Cost.** An `INFO server` in each call. After a restart of Redis, each key's first holder has a doubt.

**Tests.** `RealServersTest.aRedisThatRestartsFromAnOlderSnapshotIsAGap`. It replaces `StampedLocksTest.aStoreThatFailsOverToOlderDataIsNoFalseAlarm`, whose store gave no sign of its failover.
