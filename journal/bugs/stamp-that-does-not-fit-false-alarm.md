# A stamp with no room at all gave a false alarm

Found by the tester of `probes`, a model.

**Showed as** a clean handover that was `detected`, with no gap, when `stamp(ByteBuffer)` found not one byte free.

**Cause.** The message left with no stamp, and its receiver took it for an outsider's.

**Fix.** The sender's history gets a gap, and it leaves a `lost-stamp` file in the run's spool before it returns. From then on, probes of that spool take an empty stamp for a damaged one.

**A limit:** a receiver on another host. The report has the sender's gap, but can have the false alarm too. The message carries nothing, and the call may neither throw nor wait.
A checker cannot act on the sender's record, which may arrive after it has reported. Taking every empty stamp for a [doubt](../doubts.md) would turn each predicted match of a service with outside clients into a gap.

No fix is possible. Take two executions in which `b` gets an empty stamp and then leads, after `a` has led, and a third host is cut off. In one the message is an outsider's, and the match is real.
In the other a process of that host had heard of `a`'s end, and lost its stamp. The cluster has the same records in both. To wait for every host before each such detection would let one dead host stop them all.

**Narrowed since** by [a doubt at the sender](signal-that-only-its-sender-knows-of.md), which helps whenever the checker has that record in time.

**Cost.** A message with no stamp takes one system call.

**Tests.** `UnrecordedChangesTest`, whose `onAnotherHostItPassesForAnOutsidersAndItsSenderHasTheGap` has the limit, and `PythonProbeTest.anEmptyStampIsDamageOnceAProcessOfItsSpoolHasLostOne`.
