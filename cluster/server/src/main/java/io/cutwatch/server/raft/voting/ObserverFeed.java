package io.cutwatch.server.raft.voting;

import io.cutwatch.server.raft.disk.Scrubber;
import io.cutwatch.server.raft.log.Barriers;
import io.cutwatch.server.raft.log.EntryPrint;
import io.cutwatch.server.raft.log.Eras;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.raft.log.Replica;
import io.cutwatch.server.raft.log.Request;
import io.cutwatch.server.raft.log.Rpc;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/** Serves a voter's committed entries, and its snapshot, to each {@code Observer}. */
public record ObserverFeed(Voter voter, RaftLog log, RatisStateMachine machine, Scrubber scrubber) {
  /** How long a request for entries waits for some. An observer takes longer silence for death. */
  public static final Duration FETCH_WAIT = Duration.ofMillis(200);

  private static final int FETCH_BYTES = 1 << 20;

  /** A voter that knows no leader may be cut off, so it sends it elsewhere. */
  public Request.Fetched fetch(Request.Fetch request) throws IOException, InterruptedException {
    long after = request.after();
    long applied = machine.awaitBeyond(after, FETCH_WAIT);
    Address leader = voter.leader().orElseThrow(() -> new IOException("no leader is known"));
    if (applied < after) {
      if (!voter.leads()) {
        throw new IOException("this voter is behind");
      }
      // An entry that commits now comes after every one that the cluster still has.
      Rpc.outcome(voter.append(Barriers.newBarrier().entry()));
      applied = machine.applied();
    }
    if (applied < after
        || Eras.differ(machine.eraAt(after), request.era())
        || contradicts(request.held())) {
      return answer(leader, List.of(), null, /* diverged= */ true);
    }
    List<Request.Committed> entries = new ArrayList<>();
    int bytes = 0;
    for (long index = after + 1; index <= applied && bytes < FETCH_BYTES; index++) {
      LogEntryProto entry = read(index);
      if (entry == null) {
        return answer(leader, List.of(), soundSnapshot(), /* diverged= */ false);
      }
      entries.add(new Request.Committed(entry.getTerm(), RatisStateMachine.content(entry)));
      bytes += entry.getSerializedSize();
    }
    return answer(leader, entries, null, /* diverged= */ false);
  }

  private RaftSnapshots.@Nullable Listing soundSnapshot() throws IOException {
    RaftSnapshots.Listing latest = voter.snapshots().listLatest();
    if (latest != null) {
      scrubber.requireSound(latest.position().term(), latest.position().index());
    }
    return latest;
  }

  private Request.Fetched answer(
      Address leader,
      List<Request.Committed> entries,
      RaftSnapshots.@Nullable Listing snapshot,
      boolean diverged) {
    return new Request.Fetched(
        voter.identity().group(), voter.voters(), leader, entries, snapshot, diverged);
  }

  /** Whether another entry is committed in its place. One in the snapshot cannot be told. */
  public boolean contradicts(@Nullable EntryPrint held) throws IOException {
    LogEntryProto own = held == null ? null : read(held.index());
    return own != null && !EntryPrint.of(own).equals(held);
  }

  /** Null if the entry is to be had only from the snapshot. */
  private @Nullable LogEntryProto read(long index) throws IOException {
    try {
      return log.get(index);
    } catch (IOException e) {
      scrubber.suspect();
      if (index > voter.snapshots().latestPosition().index()) {
        throw e;
      }
      return null;
    }
  }

  /** The observer that copies the snapshot may find it damaged. */
  public byte[] readSnapshot(Request.ReadSnapshot request) throws IOException {
    if (request.file().equals(Replica.CATALOG) && request.offset() == 0) {
      scrubber.suspect();
    }
    return voter.snapshots().read(request);
  }
}
