# A stalled thread holds up vector stamps

A known limit. Open: a fix is possible, and none has been built.

**Shows as** a `stamp` that waits while another thread is descheduled inside a call of the same probe.

**Cause.** The vector clock, the codec's buffer and each channel's last stamp are changed in place, under the probe's lock.

| design | judgement |
| --- | --- |
| Read the wall clock before taking the lock | The test would pass, since it stalls there, but a thread can be descheduled anywhere |
| Read the clock optimistically, and retry | A stalled writer still holds up every reader |
| Publish an immutable clock after each change | Sound for whole stamps, but each change allocates, and receives and channels still lock |
| Propose each call, as direct probes do | The whole fix. A receive changes many entries, in the spool too, so other threads must be able to finish it. A mistake there gives wrong answers, where this bug gives a delay |

**Test,** expected to fail: `LockedWriterTest`.
