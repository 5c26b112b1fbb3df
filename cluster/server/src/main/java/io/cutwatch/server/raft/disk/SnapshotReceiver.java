package io.cutwatch.server.raft.disk;

import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.log.Eras;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.transport.Frame;
import io.cutwatch.server.transport.RaftAnswers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;

/**
 * Passes a leader's snapshot to Ratis, checks it before Ratis installs it, and deletes what broken
 * transfers leave. Ratis would finish a transfer whose earlier files are gone, so only the latest
 * may go on.
 *
 * <p>It holds the lock of the {@link RaftSnapshots}, since the last chunk replaces their directory.
 */
public final class SnapshotReceiver {
  private final RaftSnapshots snapshots;
  private final RaftAnswers ratis;
  private final LongSupplier applied;
  private final Agreement agreement;
  private volatile @Nullable Transfer current;

  private record Transfer(String id, long index) {}

  /** Throws if a snapshot, which ends at this index, lacks what the voter has committed. */
  public interface Agreement {
    void check(Eras snapshot, long index) throws IOException;
  }

  public SnapshotReceiver(
      RaftSnapshots snapshots, RaftAnswers ratis, LongSupplier applied, Agreement agreement) {
    this.agreement = agreement;
    this.snapshots = snapshots;
    this.ratis = ratis;
    this.applied = applied;
  }

  public byte[] answer(Frame message) throws IOException {
    var request = InstallSnapshotRequestProto.parseFrom(message.body());
    SnapshotChunkProto chunk = request.getSnapshotChunk();
    var transfer = new Transfer(chunk.getRequestId(), chunk.getTermIndex().getIndex());
    synchronized (snapshots) {
      if (chunk.getRequestIndex() > 0 && !transfer.equals(current) && !isOvertaken(transfer)) {
        throw new IOException("this transfer of a snapshot was given up");
      }
      try {
        InstallSnapshotReplyProto reply = ratis.gather(request);
        if (reply.getResult() == InstallSnapshotResult.SUCCESS) {
          current = chunk.getDone() ? null : transfer;
          reply = chunk.getDone() ? install(request) : reply;
        }
        return reply.toByteArray();
      } finally {
        deleteLeftovers();
      }
    }
  }

  /** Ratis has all of the files. At the word that they are all, it purges the log. */
  private InstallSnapshotReplyProto install(InstallSnapshotRequestProto last) throws IOException {
    SnapshotChunkProto chunk = last.getSnapshotChunk();
    Path gathered = snapshots.incoming().resolve("snapshot-" + chunk.getRequestId());
    var end = new Position(chunk.getTermIndex().getTerm(), chunk.getTermIndex().getIndex());
    Optional<LogEntryProto> voters = snapshots.accept(gathered, end);
    agreement.check(snapshots.eras(gathered, end), end.index());
    snapshots.moveAside();
    try {
      return ratis.install(last, voters);
    } finally {
      snapshots.finishReplacement();
    }
  }

  /** Gives up a transfer whose entries have come by the log instead. */
  public void dropOvertaken() throws IOException {
    if (isOvertaken(current)) {
      synchronized (snapshots) {
        if (isOvertaken(current)) {
          current = null;
          deleteLeftovers();
        }
      }
    }
  }

  private boolean isOvertaken(@Nullable Transfer transfer) {
    return transfer != null && transfer.index() <= applied.getAsLong();
  }

  private void deleteLeftovers() throws IOException {
    Transfer kept = current;
    Path incoming = snapshots.incoming();
    if (kept == null) {
      Directories.deleteTree(incoming);
    } else if (Files.exists(incoming)) {
      for (Path directory : Directories.list(incoming)) {
        if (!directory.toString().endsWith(kept.id())) {
          Directories.deleteTree(directory);
        }
      }
    }
  }
}
