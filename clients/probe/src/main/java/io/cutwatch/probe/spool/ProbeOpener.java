package io.cutwatch.probe.spool;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.internal.HistoryFormat;
import io.cutwatch.probe.internal.IdleProbe;
import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.internal.Rehearsal;
import io.cutwatch.probe.internal.WallClock;
import io.cutwatch.probe.internal.Warnings;
import io.cutwatch.probe.spool.Ownership.Owner;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Opens one probe: on its dead predecessor's history if there is one, and else on a new one. */
final class ProbeOpener {
  /** The bits above these count the histories of the host, so that few groups have them all. */
  private static final int RANDOM_ID_BITS = 36;

  /** The count rises by one for so many histories. A group is its top six bits. */
  private static final int GROUP_HISTORIES = 12;

  private record Predecessor(
      SpoolEntry entry, long openedMillis, boolean forked, long lastAliveMicros) {}

  private final SpoolRun run;
  private final String process;
  private final StampKind kind;
  private final long limitBytes;

  ProbeOpener(SpoolRun run, String process, StampKind kind, long limitBytes) {
    this.run = run;
    this.process = process;
    this.kind = kind;
    this.limitBytes = limitBytes;
  }

  Probe open() throws IOException {
    if (run.turnsProbeAway()) {
      return tooLate();
    }
    NameIndex index = NameIndex.of(run);
    List<Predecessor> earlier = predecessorsLastAliveFirst(index);
    boolean inDoubt = false;
    Probe probe = null;
    for (Predecessor predecessor : earlier) {
      if (probe == null && !predecessor.forked()) {
        Acquisition turn = takeOver(predecessor.entry(), true);
        List<Predecessor> doubles = doublesOf(predecessor, earlier);
        probe = writeTo(predecessor.entry(), turn, true, inDoubt || !doubles.isEmpty());
        if (probe != null) {
          end(doubles, probe);
        }
        inDoubt |= turn.owner() == Owner.UNKNOWN && !wasSeenSince(predecessor);
      }
    }
    if (probe == null) {
      probe = create(index, inDoubt);
    }
    if (inDoubt) {
      // If that process has died, this one follows all that it had heard.
      probe.accept(IdleProbe.TOO_LATE.stamp());
    }
    if (probe instanceof RecordingProbe recording) {
      recording.noteBirth();
    }
    return probe;
  }

  private Probe create(NameIndex index, boolean inherits) throws IOException {
    SpoolEntry entry = SpoolEntry.of(run, process, newId(index.count()));
    index.add(entry);
    Probe probe = writeTo(entry, Acquisition.of(entry, true), false, inherits);
    if (probe == null) {
      throw new IOException(entry.lockFile() + " is locked by another process");
    }
    return probe;
  }

  /**
   * The others that may have been the process: a forked child that outlived it, as a daemon does,
   * and the newest copy, which may have replaced it in a rolling restart.
   */
  private static List<Predecessor> doublesOf(Predecessor taken, List<Predecessor> earlier) {
    Stream<Predecessor> orphans =
        earlier.stream()
            .filter(child -> child.forked() && child.lastAliveMicros() > taken.lastAliveMicros());
    Optional<Predecessor> newest =
        earlier.stream()
            .skip(earlier.indexOf(taken) + 1L)
            .filter(copy -> !copy.forked() && copy.openedMillis() > taken.openedMillis())
            .max(Comparator.comparingLong(Predecessor::openedMillis));
    return Stream.concat(orphans, newest.stream()).toList();
  }

  /** It holds each as a sealer does, so that a sibling waits to continue it. */
  private void end(List<Predecessor> doubles, Probe successor) {
    for (Predecessor other : doubles) {
      try (Probe ended = writeTo(other.entry(), takeOver(other.entry(), false), true, true)) {
        if (ended != null) {
          // At a finish, the shipper may have listed it without its last event.
          successor.accept((run.turnsProbeAway() ? IdleProbe.TOO_LATE : ended).stamp());
        }
      } catch (IOException unreadable) {
        successor.accept(IdleProbe.TOO_LATE.stamp());
      }
    }
  }

  private static boolean wasSeenSince(Predecessor predecessor) throws IOException {
    return openWhereverItIs(predecessor.entry()).lastAliveMicros() > predecessor.lastAliveMicros();
  }

  private static Acquisition takeOver(SpoolEntry entry, boolean showAlive) throws IOException {
    sealIfDead(entry);
    return Acquisition.of(entry, showAlive);
  }

  /** Until the seal, a shipper would take this probe's lock for a sign that the dead one lives. */
  private static void sealIfDead(SpoolEntry entry) throws IOException {
    try (SpoolReader history = entry.open()) {
      if (history.state() == SpoolReader.State.DEAD) {
        history.seal();
      }
    } catch (IOException e) {
      // One that is archived has ended.
      if (Files.exists(entry.file())) {
        throw e;
      }
    }
  }

  private long newId(long earlier) throws IOException {
    long group =
        Hash.of(0, Host.boot() + Host.name() + run.directory()) + earlier / GROUP_HISTORIES;
    long random = Host.randomLong() >>> (Long.SIZE - RANDOM_ID_BITS);
    return (group << RANDOM_ID_BITS | random) & HistoryFormat.ID_MASK;
  }

  /** The newest may be a second copy that came and went while the real one ran on. */
  private List<Predecessor> predecessorsLastAliveFirst(NameIndex index) throws IOException {
    List<Predecessor> found = new ArrayList<>();
    for (SpoolEntry entry : index.namesakes(process)) {
      try {
        SpoolFile file = openWhereverItIs(entry);
        if (file.isFromThisBoot() && file.kind() == kind && file.process().equals(process)) {
          found.add(
              new Predecessor(entry, file.openedMillis(), file.isForked(), file.lastAliveMicros()));
        }
      } catch (IOException unusable) {
        Warnings.warn("not continuing an earlier history of " + process + ": " + unusable);
      }
    }
    found.sort(Comparator.comparingLong(predecessor -> -predecessor.lastAliveMicros()));
    return found;
  }

  private static SpoolFile openWhereverItIs(SpoolEntry entry) throws IOException {
    try {
      return SpoolFile.open(entry);
    } catch (IOException e) {
      // Second, so that a spool which is being archived is found in one place or the other.
      if (Files.exists(entry.file())) {
        throw e;
      }
      return SpoolFile.openArchived(entry);
    }
  }

  /**
   * Returns null if another probe has the history. Unless it exists, it is created. One that
   * inherits has no interval until its birth is noted.
   */
  private @Nullable Probe writeTo(
      SpoolEntry entry, Acquisition turn, boolean exists, boolean inherits) throws IOException {
    WriterLock lock = turn.lock();
    if (lock == null) {
      return null;
    }
    Probe probe = null;
    try {
      if (!exists) {
        SpoolFile file = SpoolFile.create(entry, process, kind);
        UnshippedMarks.leave(entry);
        probe = start(entry, file, lock, inherits);
      } else if (run.turnsProbeAway()) {
        probe = tooLate();
      } else {
        Archive.restore(entry, kind);
        probe = start(entry, SpoolFile.open(entry), lock, inherits);
      }
      return probe;
    } finally {
      if (!(probe instanceof RecordingProbe)) {
        lock.close();
      }
    }
  }

  private Probe start(SpoolEntry entry, SpoolFile file, WriterLock lock, boolean inherits)
      throws IOException {
    // The file and the lock can now be seen. The shipper marks the finish before it looks at them,
    // so either it sees this probe or this probe sees its mark.
    if (run.turnsProbeAway()) {
      return tooLate();
    }
    file.markOpened();
    if (file.length() > 0) {
      UnshippedMarks.leaveForRestart(entry);
    }
    SpoolSink sink = new SpoolSink(entry, file, lock, limitBytes);
    RecordingProbe probe = sink.recover(new WallClock());
    if (file.length() == 0) {
      probe.open(process, Host.name(), inherits ? HistoryFormat.OPEN_UNBORN : 0);
    } else if (probe.restart(inherits || file.wasHeardLate())) {
      if (file.wasHeardLate()) {
        probe.accept(IdleProbe.TOO_LATE.stamp());
        file.clearHeardLate();
      }
      file.syncHeader(); // Or a power loss could bring back a header that says "ended".
    } else {
      throw new IOException("the disk has no room to continue " + entry.file());
    }
    sink.watchDiskIfNeeded();
    Housekeeper.adopt(sink);
    Housekeeper.wake();
    Rehearsal.once(kind); // Last, since loading a class can undo what has been compiled.
    return probe;
  }

  private Probe tooLate() {
    Warnings.warn("run " + run.name() + " has finished, so " + process + " is not recorded");
    return IdleProbe.TOO_LATE;
  }
}
