# How a new owner knows that a stamp is missing

## Problem

A handover's stamp is [kept in the server](ownership.md) that makes the handover, so it is missing just when that server fails. A missing stamp was a false alarm.
Each fix added a mechanism: a mark of who holds a partition, a wait of 3 s for the stamp that replaces the mark, wall times to refuse a stamp that came in that wait, a third group for late writers,
five minutes of retries, a hook at the JVM's exit, a second thread that repeated Curator's write, and a close that waited for a whole session.
Eight wrong answers remained, and an assignment or an acquire could wait for 10 s.

A doubt changes the question. It costs a correct program nothing unless a match depends on it, so an adapter no longer has to get the stamp. It has only to know when it may not have it.

## Options

| Option | Result |
| --- | --- |
| A doubt only if nothing is stored | Wrong. The stamp of the owner before last passes for that of the last |
| A doubt at every acquire | Right, and simplest. But work that outlasts a clean release, which is the usual bug of an owner, would always be a gap and never a detection |
| Each owner stores a claim, which its stamp replaces | No needless doubts for a sole holder, but one more write, and wrong in three ways, found on paper. A claim can be lost with its stamp. In Kafka a late write erases a newer claim, and with claims and stamps in two cells a late claim still does. Among readers, nobody can tell when a dead holder's claim may go |
| Order the owners in the checker, by their wall clocks | A Curator handover can take about a millisecond, which is inside the difference between hosts' clocks |
| **The server's own count** | Chosen. A stamp names the turn that follows its release. A successor is sure only if it finds its own turn |

The chosen rule needs proof in order to be sure, where claims need proof in order to doubt. So it is right whatever loses the stamp: an outage, an ACL, a late write, a deleted topic, a holder with no adapter.
None of those has any code.

| Server | The turn | Why no owner can come between |
| --- | --- | --- |
| Kafka | the group's generation, or the member's epoch | A partition has one owner in each. A release in generation g names g + 1. A static member is replaced within one generation, so it names none |
| ZooKeeper | how many children the recipe's path has lost, with the transaction that made that path | A sole holder reads n as it acquires, and names n + 1: its own node is that one. A reader or a lease names none, since the node that left could be another's |

The contenders' sequence numbers would have been the natural count, but a lock does not show its node, and a selector hides its lock. The parent's `cversion` and number of children give the same for every recipe.

## What it costs

Three contenders on loopback, on four cores of a busy machine. The old and the new adapter ran three times each, alternately for Curator, with a probe that only counts.

| Curator, 500 tries each | doubts | ms for a hold, before | after |
| --- | --- | --- | --- |
| mutex | 0 of 1,500 | 4.3, 3.6, 2.2 | 4.4, 3.1, 2.5 |
| mutex, giving up after 1 ms | 97 to 100% | 3.7, 3.0, 2.5 | 4.6, 3.4, 3.9 |
| read lock | all but the first | 2.1, 1.6, 1.5 | 2.3, 1.3, 1.6 |

| Kafka, members replaced in turn | doubts | median ms in an assignment, before | after |
| --- | --- | --- | --- |
| eager | 0 of 31 | 19, 27, 25 | 5, 4, 4 |
| cooperative | 0 of 20 to 22 | 9, 18, 13 | 5, 3, 3 |
| consumer protocol | the first, of 21 to 23 | 10, 15, 15 | 6, 4, 3 |

We had guessed that epochs of the consumer protocol would skip too often to be of use. They did not, but a new group starts at 2, which an older broker may give to a second member.
So shared locks, and locks that are often given up on, lose their predictions to gaps. Their overlaps in real time, and `never-held`, are unchanged.
A count for shared holders was tried on paper: a stamp is stored just before its node goes, so for a moment it can stand in for another holder's missing one.

An owner that is cut off and steps down in time was a detection, and is now a gap. It leaves the same records as one whose clean release lost its stamp.

A Kafka client's first call took up to 180 ms here, and takes more with TLS, so the adapter connects while the consumer joins. Its write first reads, to keep the late stamp of an expelled member. Without that, the expelled member is also reported with the owner after next.

## What no adapter can tell apart

| One execution | The other, with the same records | Answer |
| --- | --- | --- |
| A Kafka member is told of a revocation, stores its stamp, and the next owner reads it | It had been expelled, woke, closed and stored its stamp just before that read. Kafka says "revoked" in both | ordered: the successor did hear of the release |
| A listener throws in `poll`. Kafka keeps the partition, and the member is then paused and expelled | It throws in `unsubscribe`, and Kafka lets go | a gap: see [below](#when-the-adapter-cannot-tell-whether-ownership-ended). Only a walk of the caller's stack could tell, and the adapters have none |
| A cooperative member keeps a partition from generation 2 into 3, and closes before its `poll` has learned of 3. Its stamp names 3, and the next owner has 4 | It was expelled, and another member owned the partition in 3 and lost its stamp | a doubt |
| A wrapped consumer is paused | It has closed with no callback | the flag stays true |
| A new Kafka group has its first owner | The group was deleted, after its only owner had lost its stamp | no doubt. Otherwise every group's first assignment would turn a run's predictions into gaps |
| Two holders of `/lock` overlap, as one was paused | They are under two chroots | detected at first, and [now a gap](bugs/curator-chroots-share-one-key.md). The chroot in the key would make each watch that names a key match nothing. `withKeyPrefix` is the user's way to say which |
| A client is closed, and its holder goes on working | It stops, and never calls `release` | the flag stays true |
| A process acts on a timer | It acts on a node that another wrote with no stamp | not ordered |

A test of a clean handover met the cooperative case by accident: it closed a member once each had the right number of partitions. We suspected the half-second wait, but nothing had been logged.
With each callback's generation traced on a crowded machine, 90 of 254 cooperative runs had the doubt. They were exactly those in which the member closed in generation 2, and no wait ran out.
The test now polls until both members have one generation. Its members also wait for each stamp without a limit, since that wait was its other dependence on speed.

Three uses of reflection stay. Neither library has a public way to hear of a close, which takes a `KafkaConsumer`'s registry of metrics, and the client behind Curator's `usingNamespace`.
Without the first, a consumer that closes with no callback owns its partitions for ever. Without the second, a selector's clean shutdown races with its stamp. The third reads the parts of a multi-lock.

## When the adapter cannot tell whether ownership ended

Our first rule was to keep the flag true. That hides nothing, but a flag that outlasts the ownership overlaps with the next owner in real time, and no doubt can excuse that.
A tester, a model, made both false alarms with default settings. Consumers of the consumer protocol whose listener threw as they shut down were detected under `cutwatch run`, in `close` and in `unsubscribe`.
So was a multi-lock of semaphore mutexes that another thread released, if the successor acquired before `release` had returned.

| Option, for Kafka | Result |
| --- | --- |
| Keep the flag true | The false alarm |
| Lower it and store the stamp, as 0.3.0 did | `never-held` for a member that kept its partitions, was expelled, and was killed before it woke |
| Put a gap in the history | Never a false `never-held`, but every watch of the run is incomplete, even when Kafka repeats the callback a moment later |
| Ask the consumer where it is | Its assignment and subscription change only after the callback, in `poll` and in `unsubscribe` alike |
| **Lower it, and store no stamp** | Chosen. The next owner finds no stamp for its turn, so the existing doubt gives a gap that names both intervals. A repeat or a close then settles it, and leaves no gap |

The flag still stays true where Kafka is known to have kept the partitions. A consumer that leaves gives up everything in one callback, so a partial revocation is in `poll`.
A classic consumer whose `unsubscribe` is cut short does not leave, and its close is heard. A callback's own partitions are no proof that it kept them: we first took them for that, and after a failed `unsubscribe`, Kafka 4.4's `close` named them all again while another member had them. So each callback asks for the assignment.
What remains is that the flag is false from such a failure until Kafka's next call, so `NOT owns` can match there and `WITHIN 0ms` cannot.

We came back to that, and it stays as a limit. The two executions in the table above give the adapter the same calls, with the same arguments and the same answers to its questions.
In one the group still counts the partition, and in the other it does not, so either value of the flag is wrong in one of them.
Only a third value for one key of one flag would be right in both. That is a new record, which every matcher, the oracle and `verify` would have to know, for one path of one adapter. We did not build it.
Kafka 4.4's source shows that false is the better of the two values. Before the callback, in both executions, it marks the partitions as about to be revoked, and fetches nothing more from them.
`whileItsFlagIsDownSuchAMemberIsHandedNoRecord` holds Kafka to that on a real broker.

For Curator we first had a second wrapper, `lockOfAnyThread`, by which the user declared the lock's kind. The default was then a false alarm, so it went.
The flag now falls before such a release, and rises again after a refusal. Alone, that would show a held multi-lock of mutexes as free for a moment, which a watch with `NOT` reports.
So the adapter reads a multi-lock's parts, and only a class of the program's own can have that moment.
