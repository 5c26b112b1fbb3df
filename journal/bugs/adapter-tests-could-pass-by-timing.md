# Adapters' tests that are expected to fail could pass by timing

Found by a model that read each such test of the clients. The faults were in the tests.

| tests | cause | fix |
| --- | --- | --- |
| `GrpcVerdictsTest`, after a graceful shutdown | A channel's `shutdown` only queues its work if another thread is in the channel, so a notice could still leave. With a thread held there, three such tests passed and an ordinary one failed | `Loopback.shutDownChannel` waits for that work. With the thread held, all four keep their results |
| `aCancellationAfterAGracefulShutdownRaisesNoFalseAlarm` | A first notice that timed out made the request a gap, which is no false alarm | The call sends no request |
| `anOwnerThatExitsWhileTheBrokerIsAwayHandsOverCleanly` | A process runs on after `kill -STOP` until one of its threads takes the signal, so the broker could store the stamp | `Holder.pause` waits until the process has stopped |
| The same, and Curator's `aReleaseInAnOutageThatOutlastsTheSessionIsNoOverlap` | A read of the stamps that timed out was a gap, which passed | They demand `never-held` |

Only the first was reproduced. The two tests of tokens that belong to the caller's thread have no race:
their first notice always leaves from the channel's executor.
