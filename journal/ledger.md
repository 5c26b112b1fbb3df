# The ledger: Ratis, and what had to be built around it

All figures are from one 32-core machine that was busy with other work, so they are noisy.
`LedgerMeasurement` in the ledger's tests gives those that name no other source. gRPC has since been
[replaced](ledger-transport.md).

## Lost disks

**Problem.** Raft assumes that a disk never forgets. Ratis 3.2.2 formats a missing directory and carries
on; in a trial, a wiped and a never-started member elected a leader and lost 100 commits. Reading its
source showed a second hole: a server checks the group of a message but not whom it is for. A new member
on an old address would answer the lost member's appends, and be counted twice.

**Options** (argued, not measured):

| option | why not, or why |
| --- | --- |
| every restart makes a new member | sound against any rollback, but nothing restarts after all nodes lose power |
| a start counter that peers hold | misses a copy taken since the last start, which is what a VM snapshot is |
| Ratis's own table of each peer's commit index | a follower's reply can name an index that it has not synced yet. After a loss of power, good disks would look rolled back, and two of those end the cluster |
| always wait for every voter | sound, but one destroyed machine and one restart would stop the ledger for good |
| **witnesses, ordered admission and a mark on the files** | chosen |

- Each second the voters tell each other their applied index, which is always synced, and store what they
  hear. A disk that is behind a witness, or behind what the leader has had confirmed, is rolled back.
- A returning node reads Ratis's files itself, and starts Ratis only once admitted. If a quorum commits
  without it, nothing that it forgot matters. Otherwise voters come in best log first, and only until they
  are a quorum, which then cannot elect a worse log. So with all voters present, even a rollback that no
  witness saw loses nothing (`VoteAdmissionTest`).
- The hard case: C is down, A and B commit, B is rolled back, and only B and C start. C has seen nothing,
  so no protocol can tell this from an honest restart. The file system can: the identity records the inode
  and change time of an empty file, which no copy reproduces. A copy waits for all voters.
- `chown -R` resets change times too, so an intact disk passed for a copy at each mount in Kubernetes. Inode numbers alone
  do not serve, since ext4 gives a freed number to the next file. Birth times alone miss `cp -a` over the original, which
  keeps the files. That command must make a symbolic link anew, so the identity also records the birth times of a link and
  of the file. A new change time is excused only if those are as before, and the link's change time or the file's mode is new.
  Java gives the modification time where it cannot read a birth time, so the link's is set to 1970 to show that.
  The first version kept the link across starts and set its time at each, which looked like a `chown`: an older copy that was written into the files
  then voted with no `chown` at all. Each start now makes the link anew. Still missed: a copy taken since the last start, by a tool that writes into the files,
  keeps their times and skips links, followed by a `chown`. It leaves the very metadata that an intact disk has, as does a restored snapshot of the device.
- That left a rollback below the file system, which [a mark in memory](bugs/detection-vanishes-after-in-place-rollback.md) now covers.
- Founding needs every founder, since a majority of empty disks is exactly the trial above.
- `RaftAnswers` refuses Raft messages for another identity.

**Wrong guess.** A node whose Raft server stopped three times running gave up its identity. On a full disk
(a small tmpfs) that threw away a good copy. Failures now count only while the disk has room.

**Another.** A new member called itself a voter as soon as the joint configuration reached it. A test on two
cores then stopped a second node while the old majority was still needed, and the ledger rightly stalled. A
node now reports a vote only once the change is complete.

**A third.** A test that failed now and then was right. A restarting node could copy a peer's snapshot before it
had read its own, which was then never loaded, so its damage stayed hidden until the next start. A node now
copies nothing until it has read its disk.

**Two faults of a cluster's first moments.** Both are in Ratis 3.2.2. `RaftAnswers` mends them, and `VoterTest` forces each.

- On a request that names no previous entry, a follower commits entry 0 unchecked. A first leader that was deposed
  before anyone had its entry 0 thus committed it, and refused its successor's until it was restarted.
- A candidate that has commits ignores the vote of a member whose log is empty, in case its disk was wiped. So two
  founders of three elected nobody if one had not yet had an entry. Here a wiped node is another member, whose vote
  is never asked for, so the rule only cost availability.

**Two faults that a full disk showed.** The audit's `disk-full` once never became healthy. Its logs and Ratis's source gave two causes, and `VoterTest` forces each.

- A follower keeps in its cache a batch that it failed to write, and acknowledged it when the leader sent it again. A commit could
  then rest on the leader's disk alone. A voter whose log has failed now answers nothing. Comparing each reply with the synced index
  was the other option, but a snapshot lowers that index below entries that are kept.
- A leader gives up on a silent applicant only when it has had no event for 600 ms. Under steady commits that never happens, so one
  applicant that failed while it caught up blocked every later change of the voters. The appender now asks for that look after failed calls.

**A follower at the edge of the log.** The test of snapshots stalled now and then on a loaded machine. Ratis sends a
snapshot only if the follower's next entry has been purged, but entries also need the term of the one before. When
just that one was gone, the appender died, and again in each new term. It is no rare coincidence: logs are purged by
whole segments, and the term that follows a leader's death begins a segment. `PromptAppender` now sends the snapshot.

## Commit delay on followers

Turning off Ratis's entry that records each commit saves a sync, and a first run looked fine: p50 4.2 ms
on the leader. But through a follower, 1,000 commits in a row did not finish in 60 s. That entry had been
the only thing that told followers of a commit before the next heartbeat, 75 ms later. The appender's
wake-up signal is also lost if it comes just before the wait.

`PromptAppender` sends an empty append after each commit and keeps its signal:

| from, to | p50, load average 26 | p50, load average 57 | p99, both |
| --- | --- | --- | --- |
| leader, leader | 3.6 ms | 5.5 ms | 5.5 and 11 ms |
| leader, follower | 4.0 ms | 7.1 ms | 8.4 and 15 ms |
| follower, other follower | 4.9 ms | 8.2 ms | 11 and 16 ms |

Turning the entry back on was not timed. It would cost followers a second sync before they apply.

## Failover

Ratis's client waits for a paused leader until its timeout. Here a request is complete when the node that
made it has applied it, and all open requests are sent again when the leader changes; the state machine
drops repeats. With election timeouts of 150 to 300 ms and pre-vote, the first commit took:

| fault of the leader | trials | p50 | worst |
| --- | --- | --- | --- |
| paused | 2 x 15 | 402 and 396 ms | 696 ms |
| killed | 15 | 429 ms | 521 ms |
| paused, seen from observers | 15 | 376 ms | 460 ms |

A script that is not kept ran three real nodes in network namespaces, with TLS, a writer and a reader on
each, at a load average of 90 to 370. The longest pause of writes on the other two nodes, one trial each:

| fault of the leader | pause |
| --- | --- |
| what it sends is lost | 0.21 s |
| what it is sent is lost | 0.86 s: it must first notice and step down, and only then do followers time out |
| cut off from one follower | 0.73 s on that follower, which then goes through the other |
| each sync takes 400 ms | 0.47 s. Ratis commits only what the leader has synced, so a slow leader hands over |
| disk full | 0.30 s |

None of its 8,304 reads was older than a confirmed write.

**One trial missed the target.** Seconds after all three nodes had restarted, at a load average of 304, the
leader was killed and writes stopped for about 20 s. The source shows a likely cause: Ratis resets gRPC's
reconnection back-off only while it leads, so a follower's requests for votes can keep failing after a peer
is back. Voters now reconnect to a peer that has returned, and two repeats gave 0.84 s (load 239) and 0.44 s
(load 84).

That sequence did not stall again in six trials with the reconnection and six without. A sharper one does: stop a
follower, then the leader, wait 28 to 34 s, and start the follower, whose log is too short to win. From its
start, which includes the JVM's and 2 s of waiting for the third voter, the first commit took 15.2, 22.2 and
10.4 s without the reconnection, and 5.7, 5.3 and 4.6 s with it.

Three defaults of Ratis had to go: a server shuts down after a pause of 60 s, a leader that lost its
majority sits out elections for 10 s, and a failure to listen ends the JVM.

## A leader that cannot be called

With packets to its ports dropped, a leader keeps its place through the connections that it opened, but no
follower can hand it a command. Handing over after 2.5 s without a greeting gave a p99 of 2,415 ms, and did
nothing if just one follower was shut out.

| option | why not, or why |
| --- | --- |
| greet ten times a second, and hand over after 0.4 s | not built: it costs CPU when idle, and a busy machine would set off elections |
| **the leader keeps a call open to each follower, which answers with entries that are 100 ms overdue** | chosen: no election, and a false alarm costs one repeated entry |

`OneWayCutTest` covers it. Three nodes in network namespaces, at a load average of 25 to 200, each fault lasting
4 s. The p99 of a detection's delay over the fault and the recovery, in ms, for four trials:

| dropped | leader | follower |
| --- | --- | --- |
| TCP to its three ports | 349, 834, 250, 274 | 52, 291, 236, 104 |
| all incoming TCP | 624, 590, 737, 442 | 48, 177, 212, 72 |
| all outgoing TCP | 534, 391, 688, 380 | 53, 69, 190, 71 |
| both | 303, 404, 468, 335 | 47, 484, 337, 95 |

## Barriers

Ratis's read index skips the round of heartbeats when nothing has been committed since the last one, so a
deposed leader can answer from old state. A barrier is an empty entry instead, shared by concurrent callers.

## Many nodes

Ratis's listeners would cost the leader a thread and 13 heartbeats a second each, and a change of
configuration for each join. Observers instead poll any voter for committed entries, and copy a snapshot if
its log is purged. With 5 voters and 95 observers (these in one JVM), observer to observer took p50 14 ms.
Every node still applies every detection, and each voter serves a fifth of the observers. Nothing larger
was run.

## Figures as of `82dc4aa`

[The ledger](../docs/ledger.md#measuring) has the commands. On loopback, on 32 cores, from a follower that has found a detection to a subscriber. Three nodes shared one JVM, and cores are
those of all their threads. Ranges span three runs.

| load | delay | cores |
| --- | --- | --- |
| idle, with one run and one subscriber | | 0.05 |
| 12 detections a second | p50 3 ms, p99 6 to 7 ms | 0.11 to 0.12 |
| 1,000 a second | p50 13 to 17 ms, p99 18 to 26 ms | 0.34 to 0.47 |
| a detection over 600 processes | p50 59 to 65 ms, at most 94 ms | |

While nodes were killed, paused and wiped in `cutwatch soak --transport memory --scale 0.2 --faults nodes --seconds 40`, the p99 of a detection's
whole delay was 77 to 103 ms, and the worst 175 ms. At a load average of 150, the first commit after the leader was paused or killed took 0.15 to 0.16 s at p50, and at most 0.34 s in 30 trials.

## Where detections are kept

In RocksDB, chosen without a race against H2's MVStore: instances are random keys, which suit a log-structured
store; it checksums every block, which finding a corrupt disk needs; and a snapshot is a set of hard links.
The price is a native library, so the in-process ledger stays in the heap until it has 8 MiB. Everything
else in the ledger is small, lives in the heap, and is written only with a snapshot. Batches go in pieces of
64 KiB, one at a time for each watch: see [a million detections](many-detections.md).
