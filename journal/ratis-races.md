# Two races in Ratis 3.2.2

Ratis fixed both after the release that we pin. We read its source for 3.2.2 and the two fixes, and then tried to make each do harm with a real Ratis server whose peers a test plays (`RatisRacesTest`).

## RATIS-2902: a snapshot drops queued writes

Installing a snapshot clears the queue of the log's writer, and never completes what was in it. It takes a follower whose disk stalls for over 3 s, and a leader that has purged its log by its next try.

**The harm was real.** Our transport lets one batch in at a time, and makes votes wait for it. With the writer held back, a batch and then a snapshot left the batch waiting for ever, with that lock.
The voter would have answered heartbeats, and taken no entry and given no vote again.

**Guard.** A snapshot's chunks take the same lock, so no batch is in the queue. A deposed leader's own entries can still be there. They were never acknowledged for this disk,
and a voter is sent a snapshot only if its log beyond that snapshot differs from the leader's. We considered refusing the last chunk until the log is flushed. Ratis lowers its flushed index at each snapshot, so
a follower with a stale tail could then have refused every later one.

## RATIS-2761: an election does not hold the server's lock

We went through the interleavings of an election's thread with a vote request.

| interleaving | outcome |
| --- | --- |
| The voter votes for itself and for another in one term | harmless, as long as it does not then lead: granting the vote ends its election |
| Both write the ballot's temporary file, and one fails | already covered: nothing leaves until the stored ballot has been read back, and an election whose thread has died is noticed |
| The election's write of an earlier term lands after a later vote has been checked and sent | after a restart it could vote twice in a term. The checked ballot was already kept under a second name, but was read only if the first was spoilt. Now the later of the two counts (`SyncGateTest`) |
| The election has counted its votes. Before its thread gets the lock, the voter steps down for a later term, and times out again | **it takes office in the later term, with no vote at all** |

The last needs that thread to wait for one election timeout, as behind a slow sync of the ballot. In the test, a voter that had won term 1001 appended an entry as leader of term 1002, which had a leader already.
Two logs with different entries at one term and index pass Raft's check for equal, so replicas could have differed for good. The upstream fix does not close this one: it still takes office after letting go of the lock.

**Guard.** Our first thought was to refuse the false leader's messages. That is too late, since its own log has the entry by then. Ratis tells the state machine of a new leader before it appends anything, under its lock.
There the voter now checks that its stored vote in this term is for itself, and that the transport has seen a majority of votes in this term. If not, it stops and starts again from its files. That costs one small read for each election won.

Neither race has been seen outside these tests.
