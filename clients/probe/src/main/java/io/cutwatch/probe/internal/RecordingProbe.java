package io.cutwatch.probe.internal;

import static io.cutwatch.history.HistoryFormat.DAMAGE;
import static io.cutwatch.history.HistoryFormat.GAP_UNRECORDED;
import static io.cutwatch.history.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.history.HistoryFormat.MARK_CLOSED;
import static io.cutwatch.history.HistoryFormat.OPEN_DIRECT;
import static io.cutwatch.history.HistoryFormat.RESTART;
import static io.cutwatch.history.HistoryFormat.RESUME;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.history.Provenance;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Gauge;
import io.cutwatch.probe.KeyedFlag;
import io.cutwatch.probe.KeyedGauge;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampBoard;
import io.cutwatch.probe.StampKind;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A probe's flags and life cycle; a subclass adds one kind of stamp. All threads' calls have one
 * order, and each record is committed before a stamp can show its effect.
 */
@SuppressWarnings("serial")
public abstract class RecordingProbe extends LockedWriter implements Probe {
  /** Room for the records that start a history again: a SKIP, a TAINT and a RESTART. */
  private static final int RESTART_BYTES = 40;

  /** No watch can take apart a key that has more parts. */
  private static final int MAX_WATCHED_PARTS = 16;

  public final long id;
  final RunKeys keys;
  TrueKeys trueKeys = new TrueKeys(false);
  GaugeValues gaugeValues = new GaugeValues();

  /** A change or a receive came after the close, so no stamp can tell what this process knows. */
  boolean clockLost;

  /** An error cut a receive short, so the next mend records a doubt. */
  boolean receiveLost;

  public boolean closed;
  private boolean lostKeyParts;
  private int unsettled;
  private boolean changedAfterClose;
  private boolean unborn;
  private @Nullable Supplier<@Nullable String> context;
  private volatile boolean lostAStamp;
  private volatile boolean hearsUnseen;

  private final LostSends lostSends = new LostSends(this);
  private final BooleanSupplier resumer = this::resume;
  private final List<DeclaredFlag> declared = new ArrayList<>();
  private final Map<String, DeclaredFlag> flagsByName = new HashMap<>();

  RecordingProbe(
      String run, long id, HistorySink sink, WriterState state, LongSupplier wallMicros) {
    super(sink, state, wallMicros);
    this.id = id;
    this.keys = RunKeys.of(run);
  }

  /** Call it before any other thread has the probe. */
  public void addToNotes(Supplier<@Nullable String> ofEachChange) {
    context = ofEachChange;
  }

  /** Call it without the lock, since it may run the application's code. */
  final @Nullable String storableNote(@Nullable String note) {
    String whole = context == null ? note : Texts.withContext(note, context);
    return whole == null ? null : Texts.storable(whole);
  }

  /**
   * Call it without the lock. A key whose parts do not fit becomes one part, which is a gap if a
   * watch could have taken it apart.
   */
  final String storableKey(String key) {
    String inParts = Texts.storableParts(key);
    if (inParts != null) {
      return inParts;
    }
    if (key.split(",", -1).length <= MAX_WATCHED_PARTS) {
      locked(this::loseKeyParts);
    }
    return Texts.storable(key).replace(',', ';');
  }

  private void loseKeyParts() {
    lostKeyParts = true;
    if (!closed) {
      sink.setUnrecorded(true);
    }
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

  /**
   * The last stamp of a history that has ended. It writes nothing.
   *
   * @param bequest hands over the saved entries
   */
  public static byte[] lastStamp(
      String run, StampKind kind, long id, WriterState state, Consumer<RecordingProbe> bequest) {
    RecordingProbe copy = create(run, kind, id, new MemorySink(), state, state::wall);
    bequest.accept(copy);
    copy.locked(copy::publishClock);
    return copy.stamp();
  }

  /** Takes over an entry that {@link HistorySink#saveEntry} kept. Direct stamps keep none. */
  public void inheritEntry(long history, long time) {}

  /** Writes what has been heard and not yet recorded, as an event is about to follow. */
  protected void beforeEvent() {}

  /** Lets the stamps show the clock as it is now. */
  protected abstract void publishClock();

  /** Assumes no longer that the history has any of what this process has heard. */
  abstract void forgetWhatIsRecorded();

  /** Prepares for calls that race, or returns null if they cannot. The caller holds the lock. */
  @Override
  @Nullable Sequencer newSequencer() {
    return null;
  }

  /** Starts a new history. A scripted one has no provenance but its host's name. */
  public final void open(
      String process, String host, @Nullable Provenance provenance, int openBits) {
    unborn = (openBits & HistoryFormat.OPEN_UNBORN) != 0;
    int kindBit = this instanceof DirectProbe ? OPEN_DIRECT : 0;
    locked(() -> writeOpen(openBits | kindBit, id, process, Texts.storable(host), provenance));
  }

  /** Ends the wait that an OPEN or a RESTART has announced, if one has. */
  public final void noteBirth() {
    locked(
        () -> {
          if (unborn) {
            unborn = false;
            event(RESUME);
          }
        });
  }

  /**
   * Goes on as a restarted process. Returns false if the disk has no room for that.
   *
   * @param inherits it has no interval until {@link #noteBirth}
   */
  public final boolean restart(boolean inherits) {
    unborn = inherits;
    locked(
        () -> {
          sink.overdraw(true);
          closed = !sink.hasRoom(RESTART_BYTES);
          if (!closed) {
            startAgain();
          }
          sink.overdraw(false);
        });
    return !closed;
  }

  private void startAgain() {
    clockLost = false;
    changedAfterClose = false;
    trueKeys = new TrueKeys(sequencer() != null);
    gaugeValues = new GaugeValues();
    declared.forEach(DeclaredFlag::reset);
    if (dropping) {
      skip();
    }
    if (!ended) {
      beforeEvent();
    }
    writeEvent(RESTART, unborn ? HistoryFormat.RESTART_UNBORN : 0);
    publishClock();
    declared.forEach(this::declare);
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
              enterGap(HistoryFormat.GAP_AT_END);
              sink.setUnrecorded(false);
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
    aboutToBeUsed();
    end(MARK_CLOSED, HistoryFormat.NO_WALL);
  }

  @Override
  public final boolean isEnabled() {
    return true;
  }

  @Override
  public final Flag flag(String name) {
    return declared(Texts.storable(name), HistoryFormat.FLAG_PLAIN);
  }

  @Override
  public final KeyedFlag keyedFlag(String name) {
    return declared(Texts.storable(name), HistoryFormat.FLAG_KEYED);
  }

  @Override
  public final Gauge gauge(String name) {
    return declaredGauge(name, HistoryFormat.FLAG_PLAIN);
  }

  @Override
  public final KeyedGauge keyedGauge(String name) {
    return declaredGauge(name, HistoryFormat.FLAG_KEYED);
  }

  private DeclaredGauge declaredGauge(String name, int shape) {
    return new DeclaredGauge(this, declared(HistoryFormat.gaugeFlag(Texts.storable(name)), shape));
  }

  @Override
  public final String stampText() {
    return Stamps.toText(stamp());
  }

  @Override
  public final void acceptText(@Nullable String stamp) {
    try {
      if (stamp == null || !stamp.endsWith(PARTIAL_MARK)) {
        accept(Stamps.fromText(stamp));
        return;
      }
      byte[] partial = Stamps.fromText(stamp.substring(0, stamp.length() - PARTIAL_MARK.length()));
      accept(partial);
      if (partial != null && !isOfAnotherRun(partial)) {
        acceptLostFromNowOn();
      }
    } catch (Throwable e) {
      receiveLost = true;
      cutShort = DUE;
      askForMending();
      throw e;
    }
  }

  @Override
  public final void acceptLostFromNowOn() {
    try {
      if (!hearsUnseen) {
        locked(sink::markHeardLate); // A kill may come between a signal and the next call.
        hearsUnseen = true;
      }
    } catch (Throwable e) {
      receiveLost = true;
      cutShort = DUE;
      askForMending();
      throw e;
    }
  }

  @Override
  public final void doubtAtRestart() {
    locked(sink::markHeardLate);
  }

  @Override
  public final StampBoard board() {
    return sink.board();
  }

  @Override
  public final void sendLost() {
    locked(lostSends::send);
  }

  @Override
  public final Runnable announceSendLost() {
    locked(lostSends::announce);
    return () -> locked(lostSends::sendAnnounced);
  }

  @Override
  public final void recordGap() {
    locked(() -> noteGap(GAP_UNRECORDED));
  }

  @Override
  public final Runnable leaveGapUnlessSettled() {
    locked(() -> addUnsettled(1));
    return () -> locked(() -> addUnsettled(-1));
  }

  private void addUnsettled(int change) {
    unsettled += change;
    if (!closed) {
      sink.setUnrecorded(endsInGap());
      if (cutShort != 0) { // Another thread may just have set the mark, without the lock.
        sink.setUnrecorded(true);
      }
    }
  }

  private boolean endsInGap() {
    return lostKeyParts || unsettled > 0;
  }

  @Override
  public final long runId() {
    return keys.direct();
  }

  @Override
  public final boolean isOfAnotherRun(byte[] stamp) {
    return keys.isOfAnotherRun(stamp, stamp.length);
  }

  /** Call this without the lock, before a flag is set or a stamp is taken. */
  final void aboutToBeUsed() {
    if (cutShort != 0) {
      locked(() -> {}); // Whoever gets the lock mends.
    }
    if (hearsUnseen && !closed) {
      acceptLost();
    }
  }

  /**
   * Sees to the gap of a call that was cut short, in case no other follows. It allocates nothing.
   */
  final void askForMending() {
    if (!closed) {
      sink.setUnrecorded(true);
      cutShort = DUE; // Another thread may have mended since, and only a mend takes that mark back.
      sink.whenRoomReturns(resumer);
    }
  }

  public final void whileNoCallWrites(Runnable work) {
    locked(work);
  }

  /** Lets calls race from now on, as if one had had to sleep. */
  public final void startRacing() {
    locked(this::markCrowded);
  }

  /** Whether an incoming stamp can still be recorded. The caller holds the lock. */
  final boolean canHear() {
    if (closed) {
      loseClock();
      sink.markHeardLate();
    }
    return !closed;
  }

  /** Whether a flag's change can still be recorded. The caller holds the lock. */
  final boolean canChange() {
    if (closed) {
      dropChange();
    }
    return !closed;
  }

  /** Has the history's next sealer add a gap. The caller holds the lock. */
  final void dropChange() {
    if (!changedAfterClose) {
      loseClock();
      sink.setUnrecorded(true);
      hasChores = true;
      changedAfterClose = true;
    }
  }

  private void loseClock() {
    clockLost = true;
    publishClock();
  }

  final void putNoRoom(@Nullable ByteBuffer into) {
    putUnreadable(into);
    Stamps.warnOfRoom();
  }

  /** If not even one byte fits, the receiver cannot tell the message from an outsider's. */
  final void putUnreadable(@Nullable ByteBuffer into) {
    if (Stamps.putUnreadable(into)) {
      return;
    }
    sendLost();
    if (!lostAStamp) {
      sink.markStampLost();
      lostAStamp = true;
      locked(() -> noteGap(HistoryFormat.GAP_STAMP_LOST));
    }
  }

  final void acceptEmpty() {
    if (sink.wasStampLost()) {
      acceptUnreadable();
    } else {
      acceptUnstamped();
    }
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
      unlock();
    } catch (Throwable e) {
      abandoned = true;
      throw e;
    }
    doChores();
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

  @Override
  public final void acceptLost() {
    try {
      damage(HistoryFormat.DAMAGE_DOUBT);
    } catch (Throwable e) {
      receiveLost = true;
      cutShort = DUE;
      askForMending();
      throw e;
    }
  }

  final void acceptUnreadable() {
    damage(HistoryFormat.DAMAGE_UNREADABLE);
  }

  private void damage(int kind) {
    lock();
    try {
      if (canHear()) {
        event(DAMAGE, kind);
      }
      unlock();
    } catch (Throwable e) {
      abandoned = true;
      throw e;
    }
    doChores();
  }

  /** Records an event that has no argument. The caller holds the lock. */
  final void event(int type) {
    event(type, 0);
  }

  private void event(int type, int argument) {
    beforeEvent();
    writeEvent(type, argument);
    publishClock();
  }

  /** Records a flag's change, as {@link HistoryWriter#change}. The caller holds the lock. */
  final void change(int type, int flag, long key, @Nullable String text, @Nullable String note) {
    beforeEvent();
    writeChange(type, flag, key, text, note);
    publishClock();
  }

  /** The same, where {@link GaugeValues#NO_KEY} with no text is no key. */
  final void change(
      DeclaredFlag flag, long key, @Nullable String text, boolean value, @Nullable String note) {
    if (GaugeValues.hasKey(key, text)) {
      change(
          value ? HistoryFormat.RAISE_KEY : HistoryFormat.LOWER_KEY, flag.number, key, text, note);
    } else {
      change(value ? HistoryFormat.RAISE : HistoryFormat.LOWER, flag.number, 0, null, note);
    }
  }

  /** Likewise a VALUE, of a gauge or a hold. */
  final void changeValue(
      DeclaredFlag flag, long key, @Nullable String text, long value, @Nullable String note) {
    int type = GaugeValues.hasKey(key, text) ? HistoryFormat.RAISE_KEY : HistoryFormat.RAISE;
    beforeEvent();
    writeValue(type, flag.number, key, text, value, note);
    publishClock();
  }

  public final void markAlive() {
    locked(
        () -> {
          if (!closed) {
            mark(MARK_ALIVE, HistoryFormat.NO_WALL);
          }
        });
  }

  public final void beginGap() {
    locked(
        () -> {
          if (!closed) {
            enterGap(HistoryFormat.GAP_NO_SPACE);
          }
        });
  }

  @Override
  public final boolean resume() {
    boolean done;
    lock();
    try {
      if (!closed) {
        leaveGap();
      }
      done = closed || !dropping;
      unlock();
    } catch (Throwable e) {
      abandoned = true;
      throw e;
    }
    doChores();
    return done;
  }

  /** The tables may be ahead of the records, so a gap's end states the flags anew. */
  @Override
  final void mend() {
    if (closed) {
      dropChange();
      return;
    }
    sink.rollBack();
    sink.overdraw(false);
    forgetWhatIsRecorded();
    declared.forEach(DeclaredFlag::finishLostCalls);
    enterGap(GAP_UNRECORDED);
    if (receiveLost) {
      event(DAMAGE, HistoryFormat.DAMAGE_DOUBT);
      receiveLost = false;
    }
    sink.setUnrecorded(endsInGap());
    leaveGap();
    if (dropping) {
      sink.whenRoomReturns(resumer);
    }
  }

  final void noteGap(int cause) {
    if (!closed) {
      enterGap(cause);
      leaveGap();
    }
  }

  private void enterGap(int cause) {
    if (!dropping && !ended) {
      beforeEvent();
    }
    if (!dropping) {
      gap(cause);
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
      sink.overdraw(true);
      lostSends.write();
      raiseTrueFlags();
      sink.overdraw(false);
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
    for (GaugeValues.Entry gauge : gaugeValues.all()) {
      changeValue(gauge.flag, gauge.key, gauge.text, gauge.value, null);
    }
    declared.forEach(DeclaredFlag::stateHoldsAgain);
    boolean complete = trueKeys.isComplete() && gaugeValues.isComplete();
    event(RESUME, complete ? 0 : HistoryFormat.RESUME_KEYS_MISSING);
  }

  private DeclaredFlag declared(String storable, int shape) {
    DeclaredFlag flag;
    lock();
    try {
      flag = flagsByName.get(storable);
      if (flag == null) {
        flag = new DeclaredFlag(this, storable, declared.size());
        declared.add(flag);
        flagsByName.put(storable, flag);
      }
      flag.shapes |= shape;
      if (!closed) {
        declare(flag);
      }
      unlock();
    } catch (Throwable e) {
      abandoned = true;
      throw e;
    }
    doChores();
    return flag;
  }

  private void declare(DeclaredFlag flag) {
    for (int shape = HistoryFormat.FLAG_PLAIN; shape <= HistoryFormat.FLAG_KEYED; shape++) {
      boolean isDue = (flag.shapes & ~flag.shapesWritten & shape) != 0;
      int number = isDue ? writeFlag(flag.name, shape) : UNNUMBERED;
      if (number != UNNUMBERED) {
        flag.number = flag.number == UNNUMBERED ? number : flag.number;
        flag.shapesWritten |= shape;
      }
    }
  }
}
