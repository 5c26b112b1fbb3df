package io.cutwatch.server.raft;

import io.cutwatch.os.Directories;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServerConfigKeys.Log;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.jspecify.annotations.Nullable;

/** Reads Ratis's files without starting Ratis, which would vote at once. */
final class StoredLog {
  static final String TERM_FILE = "raft-meta";

  private final boolean termLost;
  private final long term;
  private Position last;
  private @Nullable RaftConfiguration configuration;

  /** Throws unless the files go on from the snapshot with no hole, up to a possibly torn end. */
  StoredLog(Path directory, Position snapshot) throws IOException {
    last = snapshot;
    var metadata = new Properties();
    try (InputStream in = Files.newInputStream(directory.resolve(TERM_FILE))) {
      metadata.load(in);
    }
    termLost = hasLostTerm(directory);

    Path applied = directory.resolve("raft-meta.conf");
    if (Files.exists(applied)) {
      noteConfiguration(LogEntryProto.parseFrom(Files.readAllBytes(applied)));
    }
    List<LogSegmentPath> segments =
        Directories.list(directory).stream()
            .map(LogSegmentPath::matchLogSegment)
            .filter(Objects::nonNull)
            .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
            .toList();
    for (LogSegmentPath segment : segments) {
      LogSegment.readSegmentFile(
          segment.getPath().toFile(),
          segment.getStartEnd(),
          RatisSettings.MAX_ENTRY,
          segment.getPath().toFile().getName().contains("inprogress")
              ? Log.CorruptionPolicy.WARN_AND_RETURN
              : Log.CorruptionPolicy.EXCEPTION,
          null,
          this::noteEntry);
    }
    term =
        termLost
            ? Math.max(0, last.term())
            : Long.parseLong(metadata.getProperty("term", "missing"));
    if (term < last.term() || (last.index() >= 0 && configuration == null)) {
      throw new IOException(directory + ": the term or the configuration is lost");
    }
  }

  /** On a full disk, Ratis replaces the file with the empty one that it failed to write. */
  static boolean hasLostTerm(Path directory) throws IOException {
    return Files.size(directory.resolve(TERM_FILE)) == 0;
  }

  private void noteEntry(LogEntryProto entry) {
    if (entry.getIndex() > last.index() + 1) {
      throw new IllegalStateException("the log lacks entry " + (last.index() + 1));
    }
    if (entry.getIndex() > last.index()) {
      last = new Position(entry.getTerm(), entry.getIndex());
    }
    noteConfiguration(entry);
  }

  private void noteConfiguration(LogEntryProto entry) {
    if (entry.hasConfigurationEntry()
        && (configuration == null || entry.getIndex() >= configuration.getLogEntryIndex())) {
      configuration = LogProtoUtils.toRaftConfiguration(entry);
    }
  }

  /** The log is intact, but {@link #term} is only a lower bound, and the vote is unknown. */
  boolean termLost() {
    return termLost;
  }

  long term() {
    return term;
  }

  Position last() {
    return last;
  }

  Optional<Voters> voters() {
    return Optional.ofNullable(configuration).map(Voters::of);
  }
}
