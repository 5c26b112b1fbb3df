package io.cutwatch.probe.internal;

import static io.cutwatch.probe.internal.HistoryFormat.DAMAGE;
import static io.cutwatch.probe.internal.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.probe.internal.HistoryFormat.MARK_CLOSED;
import static io.cutwatch.probe.internal.HistoryFormat.OPEN_DIRECT;
import static io.cutwatch.probe.internal.HistoryFormat.RESTART;
import static io.cutwatch.probe.internal.HistoryFormat.RESUME;

import io.cutwatch.probe.Flag;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A probe's flags and life cycle; a subclass adds one kind of stamp. All threads' calls have one
 * order, and each record is committed before a stamp can show its effect.
 */
@SuppressWarnings("serial")
public abstract class RecordingProbe extends LockedWriter implements Probe {
  /** Room for the records that start a history again: a SKIP, a TAINT and a RESTART. */
  private static final int RESTART_BYTES = 40;

  final long id;
  TrueKeys trueKeys = new TrueKeys(false);

  /** A message arrived after the close, so no stamp can tell what this process has heard. */
  boolean clockLost;

  boolean closed;

  private final List<DeclaredFlag> declared = new ArrayList<>();
  private final Map<String, DeclaredFlag> flagsByName = new HashMap<>();

  RecordingProbe(long id, HistorySink sink, WriterState state, LongSupplier wallMicros) {
    super(sink, state, wallMicros);
    this.id = id;
  }

  /** Makes a probe that goes on from {@code state}. Next, open, restart or end its history. */
  public static RecordingProbe create(
      String run,
      StampKind kind,
      long id,
      HistorySink sink,
      WriterState state,
      LongSupplier wallMicros) {
    RecordingProbe probe =
        kind == StampKind.DIRECT
            ? new DirectProbe(run, id, sink, state, wallMicros)
            : VectorProbe.of(run, id, sink, state, wallMicros);
    sink.attach(probe);
    return probe;
  }

  /** Takes over an entry that {@link HistorySink#saveEntry} kept. Direct stamps keep none. */
  public void inheritEntry(long history, long time) {}

  /** Writes what has been heard and not yet recorded, as an event is about to follow. */
  protected void beforeEvent() {}

  /** Lets the stamps show the clock as it is now. */
  protected abstract void publishClock();

  /** Prepares for calls that race, or returns null if they cannot. The caller holds the lock. */
  @Override
  @Nullable Sequencer newSequencer() {
    return null;
  }

  /** Starts a new history. */
  public final void open(String process, String host, int openBits) {
    int kindBit = this instanceof DirectProbe ? OPEN_DIRECT : 0;
    locked(() -> writeOpen(openBits | kindBit, id, process, Texts.storable(host)));
  }

  /** Goes on as a restarted process. Returns false if the disk has no room for that. */
  public final boolean restart() {
    lock();
    try {
      sink.overdraw(true);
      if (!sink.hasRoom(RESTART_BYTES)) {
        return false;
      }
      closed = false;
      clockLost = false;
      trueKeys = new TrueKeys(sequencer() != null);
      declared.forEach(DeclaredFlag::reset);
      if (dropping) {
        skip();
      }
      if (!ended) {
        beforeEvent();
      }
      writeEvent(RESTART);
      publishClock();
      declared.forEach(this::declare);
      return true;
    } finally {
      sink.overdraw(false);
      unlock();
    }
  }

  /** Ends the history of a process that was last seen at the present wall time. */
  public final void seal(long deadByMicros) {
    end(HistoryFormat.MARK_SEALED, deadByMicros);
  }

  /** A full disk can leave the mark for a later sealer. */
  private void end(int markKind, long deadByMicros) {
    locked(
        () -> {
          if (!closed) {
            closed = true;
            sink.overdraw(true);
            if (sink.beginEnding()) {
              enterGap();
            }
            leaveGap();
            beforeEvent(); // A successor's RESTART is an event, and nothing may come before it.
            mark(markKind, deadByMicros);
            if (sequencer() != null) {
              publishClock(); // Stamps must stop reading the sink before a successor writes to it.
            }
            sink.close();
          }
        });
  }

  @Override
  public final void close() {
    end(MARK_CLOSED, HistoryFormat.NO_WALL);
  }

  @Override
  public final boolean isEnabled() {
    return true;
  }

  @Override
  public final Flag flag(String name) {
    return declared(name);
  }

  @Override
  public final KeyedFlag keyedFlag(String name) {
    return declared(name);
  }

  @Override
  public final String stampText() {
    return Stamps.toText(stamp());
  }

  @Override
  public final void acceptText(@Nullable String stamp) {
    accept(Stamps.fromText(stamp));
  }

  /** Lets calls race from now on, as if one had had to sleep. */
  public final void startRacing() {
    locked(this::markCrowded);
  }

  /** Whether an incoming stamp can still be recorded. The caller holds the lock. */
  final boolean canHear() {
    if (closed) {
      loseClock();
    }
    return !closed;
  }

  final void loseClock() {
    clockLost = true;
    publishClock();
  }

  final void acceptUnstamped() {
    Sequencer racing = sequencer();
    if (racing != null && raceUnstamped(racing)) {
      return;
    }
    lock();
    try {
      if (!closed) {
        unstamped(1);
      }
    } finally {
      unlock();
    }
  }

  private static boolean raceUnstamped(Sequencer sequencer) {
    Proposal next = sequencer.claim();
    try {
      while (sequencer.prepare(next)) {
        next.record.head(HistoryFormat.UNSTAMPED, 1);
        if (sequencer.commit(next)) {
          return true;
        }
      }
      return false;
    } finally {
      sequencer.release(next);
    }
  }

  final void acceptUnreadable() {
    lock();
    try {
      if (canHear()) {
        event(DAMAGE);
      }
    } finally {
      unlock();
    }
  }

  /** Records an event that has no argument. The caller holds the lock. */
  final void event(int type) {
    beforeEvent();
    writeEvent(type);
    publishClock();
  }

  /** Records a flag's change, as {@link HistoryWriter#change}. The caller holds the lock. */
  final void change(int type, int flag, long key, @Nullable String text, @Nullable String note) {
    beforeEvent();
    writeChange(type, flag, key, text, note);
    publishClock();
  }

  final void markAlive() {
    locked(
        () -> {
          if (!closed) {
            mark(MARK_ALIVE, HistoryFormat.NO_WALL);
          }
        });
  }

  final void beginGap() {
    locked(
        () -> {
          if (!closed) {
            enterGap();
          }
        });
  }

  @Override
  final boolean resume() {
    lock();
    try {
      if (!closed) {
        leaveGap();
      }
      return closed || !dropping;
    } finally {
      unlock();
    }
  }

  private void enterGap() {
    if (!dropping) {
      beforeEvent();
      gap();
      publishClock();
    }
  }

  private void leaveGap() {
    if (!dropping) {
      return;
    }
    skip();
    if (dropping) {
      return;
    }
    declared.forEach(this::declare);
    if (!closed) {
      raiseTrueFlags();
    }
  }

  private void raiseTrueFlags() {
    for (DeclaredFlag flag : declared) {
      if (flag.isTrue()) {
        change(HistoryFormat.RAISE, flag.number, 0, null, null);
      }
    }
    trueKeys.forEach(
        (flag, number, text) ->
            change(HistoryFormat.RAISE_KEY, declared.get(flag).number, number, text, null));
    if (trueKeys.isComplete()) {
      event(RESUME);
    }
  }

  private DeclaredFlag declared(String name) {
    String storable = Texts.storable(name);
    lock();
    try {
      DeclaredFlag flag = flagsByName.get(storable);
      if (flag == null) {
        flag = new DeclaredFlag(this, storable, declared.size());
        declared.add(flag);
        flagsByName.put(storable, flag);
        if (!closed) {
          declare(flag);
        }
      }
      return flag;
    } finally {
      unlock();
    }
  }

  private void declare(DeclaredFlag flag) {
    if (flag.number == UNNUMBERED) {
      flag.number = writeFlag(flag.name);
    }
  }

  private void locked(Runnable rareWork) {
    lock();
    try {
      rareWork.run();
    } finally {
      unlock();
    }
  }
}
