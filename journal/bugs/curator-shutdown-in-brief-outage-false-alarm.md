# A clean shutdown during a restart of ZooKeeper was reported as two leaders

Found by the tester of `adapters`, a model.

**How it showed.** A leader closed its latch and then its client while ZooKeeper was away for 3 s. It was reported with a successor that led 13 s later.

**Cause.** Since a release no longer waits, its stamp was only queued, and the client's close dropped it.

**Fix.** The client's close waits for a queued stamp, until one session timeout after the release. It repeats the write without a callback, since it may run on ZooKeeper's event thread.

**Not taken.** A mark that says "not yet released". A successor would also find it after a holder that outlived its session, so the very fault that is watched for would become a gap.

**Cost.** With ZooKeeper away, closing a client that has just released something takes up to a session timeout. After a longer outage the stamp is lost, as with any expired session.

**Test.** `HandoverTest.aClientThatClosesBeforeItsStampIsWrittenStillHandsOver`.

**Since then.** A stamp that is lost or overtaken is a doubt, so the second write and the wait in `close` are gone: see [turns](../handover-turns.md). The tests are those of `HandoverTest` that end in `LeavesADoubt`.
