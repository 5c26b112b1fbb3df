# A handover's stamp was lost while ZooKeeper was away

Found by the tester of `adapters`, a model.

**How it showed.** A leader closed its latch during a pause of 13 s, and was reported with its successor.

**Cause.** The write gave up after 10 s, while Curator's delete went on.

**Fix.** The stamp is queued on the holder's own session ahead of the delete, and queued again from the callback of a lost connection, which runs before that of the delete. Stamps that cannot be read are a gap, where they were a count.

**Still open** if the outage outlasts the session. The successor then leads because the session expired, and nothing of the release reaches ZooKeeper. A holder that was cut off, and let go only after its successor began, leaves the same records but for their wall clocks.

**Not taken.** Curator's background calls, which are retried in no order.

**Cost.** A stamp that an ACL refuses is still only logged.

**Test.** `HandoverTest.aLatchThatClosesWhileTheServerIsSilentDoesNotWaitAndStillHandsOver`.

**Since then.** A stamp that is lost or overtaken is a doubt, so the second write and the wait in `close` are gone: see [turns](../handover-turns.md). The tests are those of `HandoverTest` that end in `LeavesADoubt`.
