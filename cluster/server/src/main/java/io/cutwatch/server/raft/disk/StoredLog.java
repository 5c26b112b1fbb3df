package io.cutwatch.server.raft.disk;

import io.cutwatch.os.DamagedFileException;
import io.cutwatch.os.Directories;
import io.cutwatch.server.raft.log.EntryPrint;
import io.cutwatch.server.raft.log.Position;
import io.cutwatch.server.raft.log.RaftSnapshots;
import io.cutwatch.server.raft.log.Terms;
import io.cutwatch.server.raft.log.Voters;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.LogProtoUtils;
import org.apache.ratis.thirdparty.com.google.protobuf.InvalidProtocolBufferException;
import org.jspecify.annotations.Nullable;

/**
 * Reads Ratis's log without starting Ratis, which would vote at once. Then {@linkplain #mend mends}
 * it, since Ratis counts all that it loads as synced.
 */
public final class StoredLog {
  private static final String CONFIGURATION_FILE = "raft-meta.conf";

  private final Path directory;
  private final RaftSnapshots snapshots;
  private final Position snapshot;
  private final Terms termsOfSnapshot;

  /** Segments that go on from the snapshot with no hole. */
  private final List<Segment> segments = new ArrayList<>();

  /** Files that hold nothing, or only what is in the snapshot too. */
  private final List<Path> spare = new ArrayList<>();

  private final NavigableMap<Long, Long> terms = new TreeMap<>();
  private final NavigableMap<Long, LogEntryProto> configurations = new TreeMap<>();
  private Optional<LogEntryProto> configurationAtSnapshot;
  private boolean unreadable;

  /**
   * Changes nothing.
   *
   * @param assumed the voters to go by if their list is lost, or none
   * @throws DamagedFileException unless the log goes on from the snapshot, up to a torn end
   */
  StoredLog(Path directory, RaftSnapshots snapshots, Position snapshot, Voters assumed)
      throws IOException {
    this.directory = directory;
    this.snapshots = snapshots;
    this.snapshot = snapshot;
    this.termsOfSnapshot = snapshots.eras(snapshot).terms();
    for (Path file : Segment.list(directory)) {
      Segment segment = Segment.read(file);
      unreadable |= segment.unreadable();
      add(segment);
    }
    if (end() < snapshot.index()) {
      spareAll();
    }
    spareWhatTheSnapshotReplaced();
    configurationAtSnapshot = snapshots.configuration(snapshot);
    if (configurationAtSnapshot.isPresent()) {
      configurations.headMap(snapshot.index(), true).clear();
    }
    if (configurationAtSnapshot.isEmpty() && snapshot.index() >= 0) {
      configurationAtSnapshot = configurationBesideSnapshot();
    }
    if (configurationAtSnapshot.isEmpty()
        && configurations.isEmpty()
        && snapshot.index() >= 0
        && !assumed.current().isEmpty()) {
      configurationAtSnapshot = Optional.of(assumed.toEntry(snapshot));
    }
    configurationAtSnapshot.ifPresent(entry -> configurations.put(entry.getIndex(), entry));
    if (last().index() >= 0 && configurations.isEmpty()) {
      throw new DamagedFileException(
          directory + ": the list of voters is lost, see `cutwatch cluster force`");
    }
  }

  private void add(Segment segment) throws DamagedFileException {
    long next = Math.max(end(), snapshot.index()) + 1;
    if (segment.start() > next) {
      throw new DamagedFileException("the log lacks entry " + next);
    }
    // A truncation that was cut short leaves fewer entries than the name says, and nothing else.
    boolean spoilt = segment.isShort() && !segment.exact();
    if ((spoilt && Segment.namedEnd(segment.file()) > snapshot.index())
        || (!segment.isEmpty() && segment.start() <= end())) {
      throw new DamagedFileException(segment.file() + " is damaged");
    }
    segment.configurations().forEach(entry -> configurations.put(entry.getIndex(), entry));
    if (segment.isEmpty()) {
      spare.add(segment.file());
      return;
    }
    if (segment.start() > end() + 1) {
      spareAll();
    }
    segments.add(segment);
    terms.putAll(segment.terms());
  }

  private void spareAll() {
    segments.forEach(segment -> spare.add(segment.file()));
    segments.clear();
  }

  /**
   * Releases up to 0.4.0 kept an uncommitted tail under a received snapshot. Its last file ends at
   * the snapshot if a leader has written since.
   */
  private void spareWhatTheSnapshotReplaced() {
    long index = snapshot.index();
    if (print(index) == null || terms.floorEntry(index).getValue() == snapshot.term()) {
      return;
    }
    List<Segment> under = segments.stream().filter(segment -> segment.start() <= index).toList();
    if (under.get(under.size() - 1).end() > index
        || terms.lastEntry().getValue() < snapshot.term()) {
      spareAll();
      configurations.tailMap(index, false).clear();
    } else {
      under.forEach(segment -> spare.add(segment.file()));
      segments.subList(0, under.size()).clear();
    }
  }

  private long end() {
    return segments.isEmpty() ? -1 : segments.get(segments.size() - 1).end();
  }

  /** Snapshots of releases up to 0.3.0 name no voters. Ratis's file may be old, or empty. */
  private Optional<LogEntryProto> configurationBesideSnapshot() throws IOException {
    var known = new TreeMap<>(configurations.headMap(snapshot.index(), true));
    try {
      var entry =
          LogEntryProto.parseFrom(Files.readAllBytes(directory.resolve(CONFIGURATION_FILE)));
      if (entry.hasConfigurationEntry()) {
        known.putIfAbsent(entry.getIndex(), entry);
      }
    } catch (NoSuchFileException | InvalidProtocolBufferException lost) {
      // The log may still have it.
    }
    return known.isEmpty() ? Optional.empty() : Optional.of(known.lastEntry().getValue());
  }

  /** Leaves just what was read, all of it synced, and in the form that Ratis expects. */
  public void mend() throws IOException {
    Path configurationFile = directory.resolve(CONFIGURATION_FILE);
    if (configurationAtSnapshot.isPresent()) {
      snapshots.addConfiguration(snapshot, configurationAtSnapshot.get());
      Directories.replace(configurationFile, configurationAtSnapshot.get().toByteArray());
    } else {
      Files.deleteIfExists(configurationFile);
    }
    for (Path file : spare) {
      Files.delete(file);
    }
    for (Segment segment : segments) {
      boolean open = Segment.isOpen(segment.file());
      if (open || !segment.exact()) {
        segment.writeAnew();
      }
      if (segment.isShort() || (open && segment.end() < end())) {
        segment.close();
      }
    }
    Directories.sync(directory);
  }

  /** Follows {@link #mend}. Adds an entry of this term, which names these voters. */
  public void append(Voters voters, long term) throws IOException {
    for (Path file : Segment.list(directory)) {
      if (Segment.isOpen(file)) {
        Segment.read(file).close();
      }
    }
    Directories.sync(directory);
    var next = new Position(term, last().index() + 1);
    Segment.create(directory, voters.toEntry(next));
  }

  /** An error of the disk hides whatever follows the {@link #last} entry. */
  boolean hasUnreadableEnd() {
    return unreadable;
  }

  Position last() {
    return at(Math.max(end(), snapshot.index()));
  }

  /** The entry with this index, which is at most the last; or the snapshot's, if that is later. */
  public Position at(long index) {
    return index <= snapshot.index()
        ? snapshot
        : new Position(terms.floorEntry(index).getValue(), index);
  }

  /** Null unless the entry is in the log's files. */
  public @Nullable EntryPrint print(long index) {
    return segments.stream()
        .filter(segment -> segment.start() <= index && index <= segment.end())
        .map(segment -> segment.prints().get((int) (index - segment.start())))
        .findAny()
        .orElse(null);
  }

  /** With the checksum of every entry that follows the snapshot. */
  public Terms terms() {
    var begun = new TreeMap<>(terms.subMap(snapshot.index(), false, last().index(), true));
    begun.put(snapshot.index(), snapshot.term());
    var checksums = new TreeMap<Long, Long>();
    segments.stream()
        .flatMap(segment -> segment.prints().stream())
        .filter(print -> print.index() > snapshot.index())
        .forEach(print -> checksums.put(print.index(), print.checksum()));
    return termsOfSnapshot.followedBy(new Terms(begun, checksums));
  }

  /** The nodes that lost their votes in a change that the voters agreed on. A force is none. */
  public Stream<Address> formerVoters() {
    return configurations.values().stream()
        .map(entry -> Voters.of(LogProtoUtils.toRaftConfiguration(entry)))
        .flatMap(Voters::outgoing);
  }

  Optional<Voters> voters() {
    return Optional.ofNullable(configurations.lastEntry())
        .map(latest -> Voters.of(LogProtoUtils.toRaftConfiguration(latest.getValue())));
  }
}
