package io.cutwatch.probe.internal;

import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;
import static io.cutwatch.probe.internal.HistoryWriter.UNNUMBERED;
import static io.cutwatch.probe.internal.LockedWriter.DUE;
import static io.cutwatch.probe.internal.TrueKeys.NONE;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.probe.Flag;
import io.cutwatch.probe.Hold;
import io.cutwatch.probe.KeyedFlag;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A flag's name, which serves both with and without a key. Its own word counts the changes without
 * one, so it is odd while that flag is true, and a {@link Proposal} can replace it.
 */
@SuppressWarnings("serial")
final class DeclaredFlag extends AtomicLong implements Flag, KeyedFlag {
  final String name;
  int number = UNNUMBERED;

  /** As bits: the shapes in which it was declared, and those of them that the history has. */
  int shapes;

  int shapesWritten;

  // What calls that were cut short have left for the next mend.
  boolean loweringLost;
  boolean changeOfAKeyLost;
  boolean valueLost;
  long lostValue;

  private final RecordingProbe probe;
  private final int index;

  /** The {@link Raiser} of the flag without a key. Racing calls store it just after their turn. */
  private long raiser;

  /** From the first hold on, every call takes the lock, and asks these first. */
  private @Nullable Holds holds;

  /** Some key was set to true that the probe may not have kept. */
  private boolean forgotAKey;

  private boolean ownedUpToForgetting;

  DeclaredFlag(RecordingProbe probe, String name, int index) {
    this.probe = probe;
    this.name = name;
    this.index = index;
  }

  /** The value without a key. */
  boolean isTrue() {
    return (get() & 1) != 0;
  }

  /** Makes that false, and ends every hold, with no record. */
  void reset() {
    if (holds != null) {
      holds.clear();
    }
    forgetRaise();
  }

  void stateHoldsAgain() {
    if (holds != null) {
      holds.stateAgain();
    }
  }

  /** Brings the tables up to date, with no record. Which key was to change is not known. */
  void finishLostCalls() {
    if (holds != null) {
      holds.dropUnwanted(loweringLost, changeOfAKeyLost);
    }
    if (loweringLost) {
      forgetRaise();
      probe.gaugeValues.clear(this, GaugeValues.NO_KEY, null);
      loweringLost = false;
    }
    if (valueLost) {
      probe.gaugeValues.set(this, GaugeValues.NO_KEY, null, lostValue);
      valueLost = false;
    }
    if (changeOfAKeyLost) {
      probe.trueKeys = probe.trueKeys.forgetting(index);
      probe.gaugeValues.forgetKeysOf(this);
      forgotAKey = true;
      changeOfAKeyLost = false;
    }
  }

  private void forgetRaise() {
    setPlain(get() + (get() & 1));
  }

  @Override
  public void set(boolean value, @Nullable String note) {
    try {
      setKeyless(value, probe.storableNote(note));
    } catch (Throwable e) {
      if (!value) {
        loweringLost = true;
      }
      probe.cutShort = DUE;
      probe.askForMending();
      throw e;
    }
  }

  private void setKeyless(boolean value, @Nullable String storableNote) {
    RecordingProbe owner = probe;
    owner.aboutToBeUsed();
    if (owner.tryLock() || lockUnless(race(value, storableNote))) {
      try {
        long changes = getPlain();
        if (holds != null && holds.set(Holds.NO_KEY, value, storableNote)) {
          if (!value) {
            forgetRaise();
          }
        } else if (((int) changes & 1) != (value ? 1 : 0) && owner.canChange()) {
          setPlain(changes + 1);
          raiser = Raiser.current();
          owner.change(value ? RAISE : LOWER, number, 0, null, storableNote);
        } else if (value && Raiser.isAnother(raiser) && !owner.closed) {
          raiser = Raiser.COUNTED;
          owner.writeRaisedTwice(number);
        }
        owner.unlock();
      } catch (Throwable e) {
        owner.abandoned = true;
        throw e;
      }
      owner.doChores();
    }
  }

  @Override
  public void set(String key, boolean value, @Nullable String note) {
    try {
      String text = probe.storableKey(key);
      long decimal = Texts.decimal(text);
      if (decimal == Texts.NOT_DECIMAL) {
        setKey(text.hashCode(), text, value, probe.storableNote(note));
      } else {
        setKey(decimal, null, value, probe.storableNote(note));
      }
    } catch (Throwable e) {
      if (!value) {
        changeOfAKeyLost = true;
      }
      probe.cutShort = DUE;
      probe.askForMending();
      throw e;
    }
  }

  @Override
  public void set(long key, boolean value, @Nullable String note) {
    try {
      if (key == Texts.NOT_DECIMAL) {
        set(Long.toString(key), value, note);
      } else {
        setKey(key, null, value, probe.storableNote(note));
      }
    } catch (Throwable e) {
      if (!value) {
        changeOfAKeyLost = true;
      }
      probe.cutShort = DUE;
      probe.askForMending();
      throw e;
    }
  }

  private void setKey(long key, @Nullable String text, boolean value, @Nullable String note) {
    RecordingProbe owner = probe;
    owner.aboutToBeUsed();
    if (owner.tryLock() || lockUnless(raceKey(key, text, value, note))) {
      try {
        int outcome = setInTable(key, text, value, note);
        if (outcome == TrueKeys.FULL) {
          owner.trueKeys = owner.trueKeys.addToFull(index, key, text);
        }
        if (outcome == TrueKeys.RAISED_TWICE) {
          owner.writeRaisedTwice(number);
        } else if (outcome != TrueKeys.SAME) {
          forgotAKey |= value && !owner.trueKeys.isComplete();
          owner.change(value ? RAISE_KEY : LOWER_KEY, number, key, text, note);
        }
        owner.unlock();
      } catch (Throwable e) {
        owner.abandoned = true;
        throw e;
      }
      owner.doChores();
    }
  }

  /** As {@link TrueKeys#set}. A key that has holds records its own change. */
  private int setInTable(long key, @Nullable String text, boolean value, @Nullable String note) {
    if (holds != null && holds.set(text == null ? key : text, value, note)) {
      if (!value) {
        probe.trueKeys.set(index, key, text, false);
      }
      return TrueKeys.SAME;
    }
    return probe.closed ? dropKey(key, text, value) : probe.trueKeys.set(index, key, text, value);
  }

  @Override
  public Hold holdWithNote(@Nullable String note) {
    return newHold(GaugeValues.NO_KEY, null, note, false);
  }

  @Override
  public Hold hold(String key, @Nullable String note) {
    return newHold(0, String.valueOf(key), note, false);
  }

  @Override
  public Hold hold(long key, @Nullable String note) {
    return newHold(key, Texts.textIfNeeded(key), note, false);
  }

  @Override
  public void mark() {
    newHold(GaugeValues.NO_KEY, null, null, true);
  }

  @Override
  public void mark(String key, @Nullable String note) {
    newHold(0, String.valueOf(key), note, true);
  }

  @Override
  public void mark(long key, @Nullable String note) {
    newHold(key, Texts.textIfNeeded(key), note, true);
  }

  private Hold newHold(long key, @Nullable String text, @Nullable String note, boolean endsAtOnce) {
    Holds.Open hold = null;
    try {
      hold = new Holds.Open(probe);
      begin(hold, text == null ? key : keyOfHolds(text), probe.storableNote(note));
      if (endsAtOnce) {
        hold.close();
      }
      return hold;
    } catch (Throwable e) {
      if (hold != null) {
        hold.unwanted = true;
      }
      probe.cutShort = DUE;
      probe.askForMending();
      throw e;
    }
  }

  private Object keyOfHolds(String key) {
    String text = probe.storableKey(key);
    long decimal = Texts.decimal(text);
    return decimal == Texts.NOT_DECIMAL ? text : decimal;
  }

  private void begin(Holds.Open hold, Object key, @Nullable String storableNote) {
    probe.aboutToBeUsed();
    probe.lock();
    try {
      holds = holds == null ? new Holds(probe, this) : holds;
      holds.begin(hold, key, key.equals(Holds.NO_KEY) ? isTrue() : isSet(key), storableNote);
      probe.unlock();
    } catch (Throwable e) {
      probe.abandoned = true;
      throw e;
    }
    probe.doChores();
  }

  /** A raise that was forgotten would hide the hold, and end with it. That needs a gap. */
  private boolean isSet(Object key) {
    TrueKeys keys = probe.trueKeys;
    boolean isMember =
        keys.cellAt(keys.find(index, Holds.numberOf(key), Holds.textOf(key))) != NONE;
    if (!isMember && forgotAKey && !ownedUpToForgetting) {
      ownedUpToForgetting = true;
      probe.noteGap(HistoryFormat.GAP_UNRECORDED);
    }
    return isMember;
  }

  private int dropKey(long key, @Nullable String text, boolean value) {
    TrueKeys keys = probe.trueKeys;
    boolean isMember = keys.cellAt(keys.find(index, key, text)) != NONE;
    if (isMember ? !value : value || !keys.isComplete()) {
      probe.dropChange();
    }
    return TrueKeys.SAME;
  }

  /** Returns whether it has locked. */
  private boolean lockUnless(boolean done) {
    if (!done) {
      probe.lock();
    }
    return !done;
  }

  /** Returns false, having done nothing, if the call needs the lock. */
  private boolean race(boolean value, @Nullable String note) {
    Sequencer sequencer = probe.sequencer();
    if (sequencer == null) {
      return false;
    }
    Proposal next = sequencer.claim();
    try {
      while (sequencer.prepare(next) && holds == null) {
        boolean changes = isTrue() != value;
        if (changes) {
          next.increment(this);
          next.event(value ? RAISE : LOWER, number, note, sequencer.readWallClock(next));
        } else if (value && Raiser.isAnother(raiser)) {
          next.record.raisedTwice(number);
        }
        if (sequencer.commit(next)) {
          if (value && next.length() > 0) {
            raiser = changes ? Raiser.current() : Raiser.COUNTED;
          }
          return true;
        }
      }
      return false;
    } finally {
      sequencer.release(next);
    }
  }

  /** Returns false, having done nothing, if the call needs the lock. */
  private boolean raceKey(long key, @Nullable String text, boolean value, @Nullable String note) {
    Sequencer sequencer = probe.sequencer();
    if (sequencer == null) {
      return false;
    }
    Proposal next = sequencer.claim();
    try {
      while (sequencer.prepare(next) && holds == null) {
        if (attemptKey(sequencer, next, key, text, value, note)) {
          return true;
        }
      }
      return false;
    } finally {
      sequencer.release(next);
    }
  }

  private boolean attemptKey(
      Sequencer sequencer,
      Proposal next,
      long key,
      @Nullable String text,
      boolean value,
      @Nullable String note) {
    TrueKeys keys = probe.trueKeys;
    int link = keys.find(index, key, text);
    int cell = keys.cellAt(link);
    int added = NONE;
    if (cell == NONE && value) {
      added = keys.take(index, key, text);
      if (added != NONE) {
        next.replace(keys.words, link, keys.relinked(link, added));
      } else if (keys.isComplete() || keys.canGrowFor(text)) {
        next.refused = true;
        return false;
      } else {
        forgotAKey = true;
      }
    } else if (cell != NONE && !value) {
      next.replace(keys.words, link, keys.relinked(link, keys.cellAt(cell)));
    } else if (value && Raiser.isAnother(keys.raiser(cell))) {
      next.record.raisedTwice(number);
      boolean counted = sequencer.commit(next);
      if (counted) {
        keys.markCounted(cell);
      }
      return counted;
    } else if (value || keys.isComplete()) {
      return sequencer.commit(next);
    }
    int type = value ? RAISE_KEY : LOWER_KEY;
    next.event(type, number, note, sequencer.readWallClock(next)).key(key, text);
    boolean done = sequencer.commit(next);
    int unlinked = done ? cell : added;
    if (unlinked != NONE) {
      keys.free(unlinked);
    }
    return done;
  }
}
