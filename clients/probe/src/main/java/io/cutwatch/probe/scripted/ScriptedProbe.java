package io.cutwatch.probe.scripted;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.internal.MemorySink;
import io.cutwatch.probe.internal.RecordingProbe;
import io.cutwatch.probe.internal.Texts;
import io.cutwatch.probe.internal.WriterState;
import org.jspecify.annotations.Nullable;

/**
 * The real probe under a script's control, for traces and simulations: the script sets the wall
 * clock and the faults, and the history goes to memory. It has no thread or file. To leave a
 * history unfinished, don't close it. Not thread-safe.
 */
public final class ScriptedProbe {
  private final MemorySink sink = new MemorySink();
  private final RecordingProbe probe;
  private long wallMicros;

  private ScriptedProbe(String run, long id, StampKind kind, long wallMicros) {
    if ((id & ~HistoryFormat.ID_MASK) != 0) {
      throw new IllegalArgumentException("a history id has 48 bits, unlike " + id);
    }
    this.wallMicros = wallMicros;
    this.probe =
        RecordingProbe.create(
            Texts.checkedName("run", run), kind, id, sink, new WriterState(), this::wallMicros);
  }

  /** Opens a trace's history, whose wall clock is {@link HistoryFormat#NO_WALL} until it is set. */
  public static ScriptedProbe open(String run, String process, long id, StampKind kind) {
    return open(run, process, id, kind, HistoryFormat.NO_WALL);
  }

  /** Opens a trace's history at this wall time. */
  public static ScriptedProbe open(
      String run, String process, long id, StampKind kind, long wallMicros) {
    return new ScriptedProbe(run, id, kind, wallMicros)
        .begin(process, "", HistoryFormat.OPEN_SCRIPTED);
  }

  /** Opens a history that reads as a live process's, so that a shipper's sightings apply to it. */
  public static ScriptedProbe openLive(
      String run, String process, String host, long id, StampKind kind, long wallMicros) {
    return new ScriptedProbe(run, id, kind, wallMicros).begin(process, host, 0);
  }

  /** Opens the history of a child that a process with this stamp has forked. */
  public static ScriptedProbe openForked(
      String run, String process, long id, StampKind kind, byte[] parentsStamp) {
    ScriptedProbe child =
        new ScriptedProbe(run, id, kind, 0)
            .begin(process, "", HistoryFormat.OPEN_SCRIPTED | HistoryFormat.OPEN_UNBORN);
    child.probe.accept(parentsStamp);
    child.probe.noteBirth();
    return child;
  }

  /** The probe. It and its flags stay usable through {@link #restart}. */
  public Probe probe() {
    return probe;
  }

  public long id() {
    return probe.id;
  }

  /** Sets the wall clock. A step back counts as the latest time so far. */
  public void setWall(long micros) {
    wallMicros = Math.max(wallMicros, micros);
  }

  /** Records that the process is alive at the present wall time. */
  public void markAlive() {
    probe.markAlive();
  }

  /** Restarts the process, whether running, closed or sealed, with its clock and no true flag. */
  public void restart() {
    probe.restart(false);
  }

  /** The same for a life that begins only once it has accepted this stamp, or with null never. */
  public void restartAfter(byte @Nullable [] inherited) {
    probe.restart(true);
    if (inherited != null) {
      probe.accept(inherited);
      probe.noteBirth();
    }
  }

  /** Ends the history as a shipper does that saw its process die at the present wall time. */
  public void seal() {
    seal(wallMicros);
  }

  /** The same for a process that was last seen at the present wall time, and found dead later. */
  public void seal(long deadByMicros) {
    // A shipper seals a closed history again if a flag has changed since.
    probe.closed &= !sink.beginEnding();
    probe.seal(deadByMicros);
  }

  /** Acts as if spool space ran out now: records are dropped from here. */
  public void beginGap() {
    probe.beginGap();
  }

  /** Acts as if spool space came back. A close, seal or restart also ends the gap. */
  public void endGap() {
    probe.resume();
  }

  /** The length of the history so far, which is always whole records. */
  public long length() {
    return sink.length();
  }

  /** A copy of the history so far. */
  public byte[] bytes() {
    byte[] copy = new byte[sink.length()];
    sink.read(0, copy, 0, copy.length);
    return copy;
  }

  /** Copies a part of the history so far. */
  public void read(int offset, byte[] into, int at, int length) {
    sink.read(offset, into, at, length);
  }

  private ScriptedProbe begin(String process, String host, int openBits) {
    probe.open(Texts.checkedName("process", process), host, null, openBits);
    return this;
  }

  private long wallMicros() {
    return wallMicros;
  }
}
