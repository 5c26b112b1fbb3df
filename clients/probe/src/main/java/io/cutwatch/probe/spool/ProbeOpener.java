package io.cutwatch.probe.spool;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.history.Provenance;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.internal.IdleProbe;
import io.cutwatch.probe.internal.ProbeClock;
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
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Opens one probe: on its dead predecessor's history if there is one, and else on a new one. */
final class ProbeOpener {
  /** The bits above these count the histories of the host, so that few groups have them all. */
  private static final int RANDOM_ID_BITS = 36;

  /** The count rises by one for so many histories. A group is its top six bits. */
  private static final int GROUP_HISTORIES = 12;

  /** Why a history is opened. */
  private enum Life {
    PLAIN,

    /** It has no interval until its birth is noted. */
    HEIR,

    /** It is never born, and only ends the open intervals. */
    DOUBLE;

    static Life of(boolean inherits) {
      return inherits ? HEIR : PLAIN;
    }
  }

  private static final class NoRoomException extends IOException {
    private static final long serialVersionUID = 1;

    NoRoomException(SpoolEntry entry) {
      super(entry.file() + " has a full disk or a damaged backlog");
    }
  }

  private final SpoolRun run;
  private final String process;
  private final StampKind kind;
  private final long limitBytes;

  /** The file of the probe that is being opened, once it has one. */
  private @Nullable SpoolFile ownFile;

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
    boolean passedOver = false;
    Probe probe = null;
    for (Predecessor predecessor : earlier) {
      if (probe == null && !predecessor.forked()) {
        Acquisition turn = takeOver(predecessor.entry(), true);
        List<Predecessor> doubles = predecessor.doublesAmong(earlier);
        try {
          probe =
              writeTo(predecessor.entry(), turn, true, Life.of(passedOver || !doubles.isEmpty()));
        } catch (NoRoomException full) {
          // Room may never return, as after the loss of a backlog's file.
          Warnings.warn("not continuing a history of " + process + ": " + full.getMessage());
          passedOver = true;
        }
        if (probe != null) {
          end(doubles, other -> predecessor.isUnsureOf(other, earlier), probe);
        }
        passedOver |= giveUpOn(predecessor, turn);
      }
    }
    if (probe == null) {
      probe = create(index, passedOver);
    }
    if (passedOver) {
      // If that process has died, this one follows all that it had heard.
      probe.accept(IdleProbe.TOO_LATE.stamp());
    }
    if (probe instanceof RecordingProbe recording) {
      recording.noteBirth();
      Objects.requireNonNull(ownFile).markBorn();
    }
    return probe;
  }

  private Probe create(NameIndex index, boolean inherits) throws IOException {
    SpoolEntry entry = SpoolEntry.of(run, process, newId(index.count()));
    index.add(entry);
    Probe probe = writeTo(entry, Acquisition.of(entry, true), false, Life.of(inherits));
    if (probe == null) {
      throw new IOException(entry.lockFile() + " is locked by another process");
    }
    return probe;
  }

  private void end(List<Predecessor> doubles, Predicate<Predecessor> unsure, Probe successor) {
    for (Predecessor other : doubles) {
      byte[] stamp;
      try {
        stamp = stampIfEnded(other.entry());
        stamp = stamp == null ? end(other) : stamp;
      } catch (IOException unreadable) {
        stamp = IdleProbe.TOO_LATE.stamp();
      }
      if (stamp != null) {
        successor.accept(unsure.test(other) ? IdleProbe.TOO_LATE.stamp() : stamp);
      }
    }
  }

  /**
   * Returns its last stamp, or null if it lives. It holds the history as a sealer does, so that a
   * sibling waits to continue it.
   */
  private byte @Nullable [] end(Predecessor other) throws IOException {
    Acquisition turn = takeOver(other.entry(), false);
    try (Probe ended = writeTo(other.entry(), turn, true, Life.DOUBLE)) {
      if (ended == null) {
        return giveUpOn(other, turn) ? IdleProbe.TOO_LATE.stamp() : null;
      }
      // At a finish, the shipper may have listed it without its last event.
      return (run.turnsProbeAway() ? IdleProbe.TOO_LATE : ended).stamp();
    }
  }

  /** Of a double that an earlier restart has ended. With no lock, it must look again afterwards. */
  private byte @Nullable [] stampIfEnded(SpoolEntry entry) throws IOException {
    SpoolFile file = openWhereverItIs(entry);
    if (!file.isEndedAsDouble()) {
      return null;
    }
    long commit = file.commitWord();
    byte[] stamp =
        RecordingProbe.lastStamp(run.name(), kind, entry.id(), file.state(), file::bequeathEntries);
    return file.isEndedAsDouble() && file.commitWord() == commit ? stamp : null;
  }

  /**
   * Returns whether a history that could not be had may be that of a dead process. No RESTART then
   * ends its open intervals, so a gap must.
   */
  private boolean giveUpOn(Predecessor other, Acquisition turn) throws IOException {
    if (turn.owner() != Owner.UNKNOWN) {
      return false;
    }
    SpoolFile file = openWhereverItIs(other.entry());
    boolean mayHaveDied = file.lastAliveMicros() <= other.lastAliveMicros();
    if (mayHaveDied) {
      file.setUnrecorded(true);
    }
    return mayHaveDied;
  }

  private static Acquisition takeOver(SpoolEntry entry, boolean showAlive) throws IOException {
    Acquisition asSealer = Acquisition.of(entry, false);
    WriterLock lock = asSealer.lock();
    if (lock == null) {
      return asSealer;
    }
    lock.close();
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
              new Predecessor(
                  entry,
                  file.openedMillis(),
                  file.isForked(),
                  file.lastAliveMicros(),
                  file.deadByMicros(),
                  1000 * (file.bootStartMillis() - Host.bootStartMillis()),
                  WallClock.SYSTEM.getAsLong()));
        }
      } catch (IOException unusable) {
        Warnings.warn("not continuing an earlier history of " + process + ": " + unusable);
      }
    }
    found.sort(Comparator.comparingLong(predecessor -> -predecessor.lastAliveMicros()));
    return found;
  }

  private SpoolFile openWhereverItIs(SpoolEntry entry) throws IOException {
    try {
      return SpoolFile.open(entry);
    } catch (IOException e) {
      // Second, so that a spool which is being archived is found in one place or the other.
      if (Files.exists(entry.file())) {
        throw e;
      }
      return SpoolFile.openArchived(entry, kind);
    }
  }

  /** Returns null if another probe has the history. Unless it exists, it is created. */
  private @Nullable Probe writeTo(SpoolEntry entry, Acquisition turn, boolean exists, Life life)
      throws IOException {
    WriterLock lock = turn.lock();
    if (lock == null) {
      return null;
    }
    Probe probe = null;
    try {
      if (!exists) {
        probe = start(entry, SpoolFile.create(entry, process, kind), lock, life);
      } else if (run.turnsProbeAway()) {
        probe = tooLate();
      } else {
        Archive.restore(entry, kind);
        // Its shipper may have discarded it just now, since the run is forgetting it.
        probe = Files.exists(entry.file()) ? start(entry, SpoolFile.open(entry), lock, life) : null;
      }
      return probe;
    } finally {
      if (!(probe instanceof RecordingProbe)) {
        lock.close();
      }
    }
  }

  private Probe start(SpoolEntry entry, SpoolFile file, WriterLock lock, Life life)
      throws IOException {
    // The file and the lock can now be seen. The shipper marks the finish before it looks at them,
    // so either it sees this probe or this probe sees its mark.
    if (run.turnsProbeAway()) {
      return tooLate();
    }
    file.markOpened();
    new LifeMarks(entry, file).begin();
    boolean inherits = life != Life.PLAIN;
    if (inherits) {
      file.markUnborn();
    }
    SpoolSink sink = new SpoolSink(entry, file, lock, limitBytes);
    RecordingProbe probe = sink.recover(new ProbeClock(ProbeClock.Shared.SYSTEM));
    if (file.length() == 0) {
      Provenance provenance = Host.provenance(run.directory().resolve(".."));
      probe.open(process, Host.name(), provenance, inherits ? HistoryFormat.OPEN_UNBORN : 0);
    } else if (probe.restart(inherits || file.wasHeardLate())) {
      if (file.wasHeardLate()) {
        probe.accept(IdleProbe.TOO_LATE.stamp());
        file.clearHeardLate();
      }
      file.syncHeader(); // Or a power loss could bring back a header that says "ended".
    } else {
      // No RESTART ends its open intervals, so a gap must. The mark for that needs no room.
      file.setUnrecorded(true);
      throw new NoRoomException(entry);
    }
    if (life == Life.DOUBLE) {
      file.markEndedAsDouble();
    } else {
      ownFile = file;
      sink.watchDiskIfNeeded(probe);
    }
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
