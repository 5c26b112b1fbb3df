package io.cutwatch.server.raft;

import io.cutwatch.os.Directories;
import io.cutwatch.server.transport.Frame;
import io.cutwatch.server.transport.RaftAnswers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotReplyProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotRequestProto.SnapshotChunkProto;
import org.apache.ratis.proto.RaftProtos.InstallSnapshotResult;
import org.jspecify.annotations.Nullable;

/**
 * Passes a leader's snapshot to Ratis, and deletes what broken transfers leave. Ratis would finish
 * a transfer whose earlier files are gone, so only the latest may go on.
 *
 * <p>It holds the lock of the {@link RaftSnapshots}, since the last chunk replaces their directory.
 */
final class SnapshotReceiver {
  private final RaftSnapshots snapshots;
  private final RaftAnswers ratis;
  private final LongSupplier applied;
  private volatile @Nullable Transfer current;

  private record Transfer(String id, long index) {}

  SnapshotReceiver(RaftSnapshots snapshots, RaftAnswers ratis, LongSupplier applied) {
    this.snapshots = snapshots;
    this.ratis = ratis;
    this.applied = applied;
  }

  byte[] answer(Frame message) throws IOException {
    SnapshotChunkProto chunk =
        InstallSnapshotRequestProto.parseFrom(message.body()).getSnapshotChunk();
    var transfer = new Transfer(chunk.getRequestId(), chunk.getTermIndex().getIndex());
    synchronized (snapshots) {
      if (chunk.getRequestIndex() > 0 && !transfer.equals(current) && !isOvertaken(transfer)) {
        throw new IOException("this transfer of a snapshot was given up");
      }
      try {
        byte[] reply = ratis.answer(message);
        if (InstallSnapshotReplyProto.parseFrom(reply).getResult()
            == InstallSnapshotResult.SUCCESS) {
          current = chunk.getDone() ? null : transfer;
        }
        return reply;
      } finally {
        deleteLeftovers();
      }
    }
  }

  /** Gives up a transfer whose entries have come by the log instead. */
  void dropOvertaken() throws IOException {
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
