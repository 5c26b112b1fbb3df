package io.cutwatch.server.transport;

import java.util.ArrayList;
import java.util.List;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.RaftServerConfigKeys.Log.Appender;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogIOException;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.jspecify.annotations.Nullable;

/**
 * The entries for one call to a follower. Ratis gathers them in a buffer that a failed read leaves
 * half full, and its next batch then ends the appender for good.
 *
 * @param previous null only before the log's very first entry
 */
record Batch(@Nullable TermIndex previous, List<LogEntryProto> entries) {
  /** Reads batches within the limits of one server. */
  static final class Reader {
    private final RaftServer.Division server;
    private final int maxEntries;
    private final long maxBytes;

    Reader(RaftServer.Division server) {
      this.server = server;
      RaftProperties settings = server.getRaftServer().getProperties();
      int limit = Appender.bufferElementLimit(settings);
      maxEntries = limit > 0 ? limit : Integer.MAX_VALUE;
      maxBytes = Appender.bufferByteLimit(settings).getSize();
    }

    /** Throws if an entry is damaged, or is purged meanwhile. */
    Batch from(long first) throws RaftLogIOException {
      RaftLog log = server.getRaftLog();
      TermIndex previous = first == RaftLog.LEAST_VALID_LOG_INDEX ? null : termIndexOf(first - 1);
      long end = Math.min(log.getNextIndex(), first + maxEntries);
      List<LogEntryProto> entries = new ArrayList<>();
      long bytes = 0;
      for (long index = first; index < end; index++) {
        LogEntryProto entry = log.get(index);
        if (entry == null) {
          throw purged(index);
        }
        bytes += entry.getSerializedSize();
        if (bytes > maxBytes && !entries.isEmpty()) {
          break;
        }
        entries.add(entry);
      }
      return new Batch(previous, entries);
    }

    private TermIndex termIndexOf(long index) throws RaftLogIOException {
      TermIndex logged = server.getRaftLog().getTermIndex(index);
      if (logged != null) {
        return logged;
      }
      SnapshotInfo snapshot = server.getStateMachine().getLatestSnapshot();
      if (snapshot == null || snapshot.getIndex() != index) {
        throw purged(index);
      }
      return snapshot.getTermIndex();
    }

    private static RaftLogIOException purged(long index) {
      return new RaftLogIOException("the log no longer has entry " + index);
    }
  }
}
