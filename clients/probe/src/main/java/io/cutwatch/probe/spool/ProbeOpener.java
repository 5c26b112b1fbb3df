package io.cutwatch.probe.spool;

import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.Hash;
import io.cutwatch.probe.internal.HistoryFormat;
import io.cutwatch.probe.internal.IdleProbe;
import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.internal.WallClock;
import io.cutwatch.probe.internal.Warnings;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Opens one probe: on its dead predecessor's history if there is one, and else on a new one. */
final class ProbeOpener {
  /** How long to wait for a sealer. One that takes longer is paused. */
  private static final long PATIENCE_NANOS = 5_000_000_000L;

  private static final long POLL_NANOS = 1_000_000;

  /** Stores keep together the histories whose ids differ only in so many low bits. */
  private static final int RANDOM_ID_BITS = 36;

  /** Larger groups mean fewer frames from a host, and smaller ones a more even load on stores. */
  private static final int GROUP_HISTORIES = 12;

  private record Predecessor(SpoolEntry entry, SpoolFile file) {}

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
    if (run.isFinished()) {
      return tooLate();
    }
    NameIndex index = NameIndex.of(run);
    for (Predecessor predecessor : predecessorsNewestFirst(index)) {
      sealIfDead(predecessor.entry());
      Probe probe = writeTo(predecessor.entry(), predecessor.file());
      if (probe != null) {
        return probe;
      }
    }
    SpoolEntry entry = SpoolEntry.of(run, process, newId(index.count()));
    index.add(entry);
    Probe probe = writeTo(entry, null);
    if (probe == null) {
      throw new IOException(entry.lockFile() + " is locked by another process");
    }
    return probe;
  }

  /** Until the seal, a shipper would take this probe's lock for a sign that the dead one lives. */
  private static void sealIfDead(SpoolEntry entry) throws IOException {
    try (SpoolReader history = entry.open()) {
      if (history.state() == SpoolReader.State.DEAD) {
        history.seal();
      }
    }
  }

  private long newId(long earlier) throws IOException {
    long group =
        Hash.of(0, Host.boot() + Host.name() + run.directory()) + earlier / GROUP_HISTORIES;
    long random = Host.randomLong() >>> (Long.SIZE - RANDOM_ID_BITS);
    return (group << RANDOM_ID_BITS | random) & HistoryFormat.ID_MASK;
  }

  private List<Predecessor> predecessorsNewestFirst(NameIndex index) throws IOException {
    List<Predecessor> found = new ArrayList<>();
    for (SpoolEntry entry : index.namesakes(process)) {
      try {
        SpoolFile file = SpoolFile.open(entry);
        if (file.isFromThisBoot() && file.kind() == kind && file.process().equals(process)) {
          found.add(new Predecessor(entry, file));
        }
      } catch (IOException unusable) {
        Warnings.warn("not continuing an earlier history of " + process + ": " + unusable);
      }
    }
    found.sort(Comparator.comparingLong(predecessor -> -predecessor.file().openedMillis()));
    return found;
  }

  /** Returns null if another probe has the history. With no file given, it is created. */
  private @Nullable Probe writeTo(SpoolEntry entry, @Nullable SpoolFile existing)
      throws IOException {
    WriterLock lock = new WriterLock(entry);
    Probe probe = null;
    try {
      if (acquire(lock)) {
        SpoolFile file = existing != null ? existing : SpoolFile.create(entry, process, kind);
        probe = start(entry, file, lock);
      }
      return probe;
    } finally {
      if (!(probe instanceof RecordingProbe)) {
        lock.close();
      }
    }
  }

  private Probe start(SpoolEntry entry, SpoolFile file, WriterLock lock) throws IOException {
    // The file and the lock can now be seen. The shipper marks the finish before it looks at them,
    // so either it sees this probe or this probe sees its mark.
    if (run.isFinished()) {
      return tooLate();
    }
    SpoolSink sink = new SpoolSink(entry, file, lock, limitBytes);
    RecordingProbe probe = sink.recover(new WallClock());
    if (file.length() == 0) {
      probe.open(process, Host.name(), 0);
    } else if (probe.restart()) {
      file.syncHeader(); // Or a power loss could bring back a header that says "ended".
    } else {
      throw new IOException("the disk has no room to continue " + entry.file());
    }
    Housekeeper.adopt(sink);
    Housekeeper.wake();
    return probe;
  }

  private static boolean acquire(WriterLock lock) throws IOException {
    long start = System.nanoTime();
    while (!(lock.tryTakeTurn() && lock.tryShowAlive())) {
      if (lock.isProbeAlive() || System.nanoTime() - start > PATIENCE_NANOS) {
        return false;
      }
      LockSupport.parkNanos(POLL_NANOS);
    }
    return true;
  }

  private Probe tooLate() {
    Warnings.warn("run " + run.name() + " has finished, so " + process + " is not recorded");
    return IdleProbe.TOO_LATE;
  }
}
