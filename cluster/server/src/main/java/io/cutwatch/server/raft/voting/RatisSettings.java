package io.cutwatch.server.raft.voting;

import io.cutwatch.server.raft.log.LogEntry;
import java.io.File;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Where the ledger departs from the defaults of Ratis, and why. */
final class RatisSettings {
  static final SizeInBytes MAX_ENTRY = SizeInBytes.valueOf(LogEntry.MAX_BYTES + (1L << 20));

  private RatisSettings() {}

  static RaftProperties of(Path storage) {
    RaftProperties properties = storingIn(storage);
    failOverQuickly(properties);
    commitQuickly(properties);
    doNotChainAppends(properties);
    boundMemoryAndDisk(properties);
    // StoredLog has mended a torn end by now. Else Ratis would cut the log at any failed read.
    Log.setCorruptionPolicy(properties, Log.CorruptionPolicy.EXCEPTION);
    return properties;
  }

  /**
   * A leader that lost its majority would sit out elections for 10 s, though it may be needed. The
   * same setting is the pause of the JVM after which a leader resigns, even a sole voter. Ratis
   * reads that before it asks for the state machine, and the other afterwards, so call this then.
   */
  static void sitOutBriefly(RaftProperties properties) {
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, millis(500));
  }

  /** As text, Ratis would split the path at commas, trim it, and expand <code>${...}</code>. */
  private static RaftProperties storingIn(Path storage) {
    return new RaftProperties() {
      @Override
      public List<File> getFiles(String name, List<File> ifAbsent) {
        return name.equals(RaftServerConfigKeys.STORAGE_DIR_KEY)
            ? List.of(storage.toAbsolutePath().toFile())
            : super.getFiles(name, ifAbsent);
      }
    };
  }

  private static void failOverQuickly(RaftProperties properties) {
    // Heartbeats go at half of the least, and are most of an idle ledger's cost. An entry does not
    // wait this long for a silent leader: see EarlyElection.
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, millis(300));
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, millis(600));
    // A server would shut down after a pause of a minute.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
    RaftServerConfigKeys.setStagingTimeout(properties, millis(10_000));
  }

  private static void commitQuickly(RaftProperties properties) {
    // Each commit would be followed by an entry that records it, with a sync of its own.
    Log.setLogMetadataEnabled(properties, false);
  }

  /**
   * A follower that chains its appends acknowledges, without writing it, a batch that starts where
   * one still being written does, even if it is longer or of another term. And one failure fails
   * the rest of the chain for good.
   */
  private static void doNotChainAppends(RaftProperties properties) {
    Log.setAppendEntriesComposeEnabled(properties, false);
  }

  private static void boundMemoryAndDisk(RaftProperties properties) {
    Log.Appender.setBufferByteLimit(properties, MAX_ENTRY);
    Log.Appender.setBufferElementLimit(properties, 64);
    Log.Appender.setSnapshotChunkSizeMax(properties, SizeInBytes.ONE_MB);
    Log.setWriteBufferSize(properties, SizeInBytes.valueOf(MAX_ENTRY.getSize() + 1024));
    Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("16MB"));
    // Each term begins a segment, whose zeros are synced before the new leader can commit.
    Log.setPreallocatedSize(properties, SizeInBytes.valueOf("64KB"));
    Log.setSegmentCacheNumMax(properties, 2);
    Log.setSegmentCacheSizeMax(properties, SizeInBytes.valueOf("48MB"));
    // A dead follower must not hold the log. One that is just behind should not need a snapshot.
    Log.setPurgeUptoSnapshotIndex(properties, true);
    Log.setPurgePreservationLogNum(properties, 128);
    Log.setPurgeGap(properties, 1);
    // The state machine tells repeated requests by itself.
    RaftServerConfigKeys.RetryCache.setExpiryTime(properties, millis(5_000));
  }

  private static TimeDuration millis(long millis) {
    return TimeDuration.valueOf(millis, TimeUnit.MILLISECONDS);
  }
}
