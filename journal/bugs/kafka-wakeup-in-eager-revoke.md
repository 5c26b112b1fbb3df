# After a wakeup in an eager revocation, a flag stayed true

Found by the tester of the clients, a model.

**How it showed.** A consumer was reported with the next owner of a partition that it no longer had.

**Cause.** The adapter waited for a repeat of the callback, which Kafka does not make there.

**Fix.** In every protocol, the flags fall after a failed callback that gave up all partitions. What the next assignment still has is acquired anew, with its stamps.

**Not taken.** Lowering the flags at the next callback. The next owner may have begun by then.

**Cost.** The match with the next owner is a gap. If Kafka does repeat the callback, the flags are down until then.

**Test.** `FalseOwnersTest.aWakeupInAnEagerRevocationRaisesNoFalseAlarm`.
