# Two processes with one id gave a false alarm, mostly with no gap

Found by reading, and by [counting the odds](../forgetting-processes.md#odds-of-a-collision).

**How it showed.** Two leaders took turns through a broker that had a busier process's id. The checker followed the broker's stamp into the
other's history, found no chain of messages, and reported a match.

**Cause.** Nothing checked an id before its bytes were used. Stores joined both histories into one. The ledger compared only the names
in hosts' lists, and only under a retention. Of two files with one id in a directory, a shipper saw one.

**Fix.** A shipper claims each id in the ledger, with a fingerprint of the spool, and ships nothing until the reply. The first claim wins.
A second gives the run a gap, and from that entry of the log on the ledger takes no detection. No checker has to hear of it in time.

| other rule | why not |
| --- | --- |
| Stores compare the first bytes | Each of two stores can get another history first, and stand-ins have none. |
| Treat the id's history as lost, and go on | Unsound. A receiver records no stamp that is older than its last from that id, and a process none with its own id. So a message can leave no record at all, and the bounds for lost records do not hold. |
| Go on with matches that overlap on the wall clock | It is sound within the tolerance, but such a match need not be the earliest. It needs a new hazard in every matcher, for 1 in 150 of the largest runs. Not built. |
| Go on as before after a forgotten id is drawn | The index drops that id's stamps up to the time of the forgotten, and the new process may have passed on news of an older Lamport time. |
| Ids that the cluster hands out | That ends collisions. But a probe must open with no shipper and no cluster, and released probes draw their own. |

**Cost.** A commit for each tick in which a host has new processes, and about 80 bytes of a node's heap for each history, by count. The shipper sends as soon as
the reply comes, and does not wait for its next tick. A run that draws a forgotten id used to go on with gaps, and now reports nothing further.

## What is left

The second process's stamp can reach a checker, in its receiver's history, before its own host has claimed the id. If the first history has reached that Lamport time,
the records are then exactly those of a run in which the first process sent the stamp, and whose match is real. A gap will not do, since it would have to replace every match.
Nor will waiting: each detection would wait for every host to say that it has no new process, and one dead host would stop them all. The gap that follows says that such a match may be false.

A fingerprint cannot tell two processes of one name that began in the same millisecond, on hosts that booted in the same millisecond.

**A test that this upset.** `SilentHoldersTest` cut the power of two holders 0.3 s into a run, with shippers' windows as small as 1 KiB. Such a shipper drops confirmed pages before a
third store is ready, as designed. That left no living copy in 2 of 400 seeds before this change, and in 3 of 200 after it, one of them among the test's 20. With the real window it was 0 of 400.
The test now plays the real window at the same moment, and the small ones once the third copies are made.

**Tests.** `CollidingIdsTest` has real probes and shippers, on one host and two, with one name and two. `DrawnTwiceTest` has the simulation's faults, with a retention and without, and with a
forgotten id. `ForgettingRulesTest` and `DispatcherTest` have the rules. With claims ignored, the first gave the false alarm in all three cases, and the second failed in each story.
