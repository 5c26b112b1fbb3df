package io.cutwatch.probe.internal;

import static io.cutwatch.probe.internal.LockedWriter.DUE;

import io.cutwatch.probe.Hold;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The holds of the flags of one name. A key is a Long, a String or {@link #NO_KEY}. Every call but
 * {@link Hold#close} needs the probe's lock.
 */
final class Holds {
  static final Object NO_KEY = GaugeValues.NO_KEY;

  private final RecordingProbe probe;
  private final DeclaredFlag flag;
  private final Map<Object, OfKey> byKey = new HashMap<>();

  Holds(RecordingProbe probe, DeclaredFlag flag) {
    this.probe = probe;
    this.flag = flag;
  }

  /** {@code isSet}: the flag's own table has the key as true. */
  void begin(Open hold, Object key, boolean isSet, @Nullable String note) {
    OfKey all = byKey.get(key);
    if (all == null) {
      all = new OfKey(key);
      if (isSet) {
        all.linkPlain();
      }
      byKey.put(key, all);
    }
    all.link(hold);
    all.writeBeginning(hold, note);
  }

  /** Returns false if the call is left to the flag's own table, since the key has no holds. */
  boolean set(Object key, boolean value, @Nullable String note) {
    OfKey all = byKey.get(key);
    if (all == null) {
      return false;
    }
    Open plain = all.plain;
    if (value && plain == null) {
      all.writeBeginning(all.linkPlain(), note);
    } else if (!value && plain != null) {
      all.end(plain, note);
    }
    return true;
  }

  /** At the end of a gap. */
  void stateAgain() {
    byKey.values().forEach(OfKey::stateAgain);
  }

  /** Ends, with no record, the holds that failed calls have left, and the raises of either kind. */
  void dropUnwanted(boolean keylessRaise, boolean keyedRaises) {
    for (var each = byKey.values().iterator(); each.hasNext(); ) {
      OfKey all = each.next();
      all.dropUnwanted(all.key.equals(NO_KEY) ? keylessRaise : keyedRaises);
      if (all.newest == null) {
        each.remove();
      }
    }
  }

  void clear() {
    byKey.values().forEach(all -> all.newest = null);
    byKey.clear();
  }

  private final class OfKey {
    final Object key;
    @Nullable Open newest;

    /** The hold that {@code set} makes. */
    @Nullable Open plain;

    long begun;

    OfKey(Object key) {
      this.key = key;
    }

    void link(Open hold) {
      hold.all = this;
      hold.number = begun++;
      hold.older = newest;
      if (newest != null) {
        newest.newer = hold;
      }
      newest = hold;
    }

    Open linkPlain() {
      var hold = new Open(probe);
      link(hold);
      plain = hold;
      return hold;
    }

    void unlink(Open hold) {
      if (hold.older != null) {
        hold.older.newer = hold.newer;
      }
      if (hold.newer != null) {
        hold.newer.older = hold.older;
      } else {
        newest = hold.older;
      }
      plain = hold == plain ? null : plain;
      hold.all = null;
      hold.older = null;
      hold.newer = null;
    }

    void dropUnwanted(boolean plainToo) {
      for (Open next = newest; next != null; ) {
        Open hold = next;
        next = hold.older;
        if (hold.unwanted || (plainToo && hold == plain)) {
          unlink(hold);
        }
      }
    }

    void writeBeginning(Open hold, @Nullable String note) {
      if (hold.number == 0) {
        writeChange(true, note);
      } else {
        writeHold(hold.number, note);
      }
    }

    void end(Open hold, @Nullable String note) {
      unlink(hold);
      if (newest == null) {
        byKey.remove(key);
        writeChange(false, note);
      } else {
        writeHold(-hold.number, note);
      }
    }

    void stateAgain() {
      writeChange(true, null);
      Open oldest = newest;
      while (oldest != null && oldest.older != null) {
        oldest = oldest.older;
      }
      for (Open hold = oldest; hold != null; hold = hold.newer) {
        if (hold.number > 0) {
          writeHold(hold.number, null);
        }
      }
      if (oldest != null && oldest.number > 0) {
        writeHold(0, null);
      }
    }

    private void writeChange(boolean value, @Nullable String note) {
      if (probe.canChange()) {
        probe.change(flag, numberOf(key), textOf(key), value, note);
      }
    }

    private void writeHold(long value, @Nullable String note) {
      if (probe.canChange()) {
        probe.changeValue(flag, numberOf(key), textOf(key), value, note);
      }
    }
  }

  static long numberOf(Object key) {
    return key instanceof Long number ? number : key.hashCode();
  }

  static @Nullable String textOf(Object key) {
    return key instanceof String text ? text : null;
  }

  static final class Open implements Hold {
    /** The call that was to end it, or to hand it out, was cut short. */
    boolean unwanted;

    private final RecordingProbe probe;

    /** Null unless it is open. */
    private @Nullable OfKey all;

    private long number;
    private @Nullable Open older;
    private @Nullable Open newer;

    Open(RecordingProbe probe) {
      this.probe = probe;
    }

    @Override
    public void close(@Nullable String note) {
      try {
        end(probe.storableNote(note));
      } catch (Throwable e) {
        unwanted = true;
        probe.cutShort = DUE;
        probe.askForMending();
        throw e;
      }
    }

    private void end(@Nullable String storableNote) {
      probe.aboutToBeUsed();
      probe.lock();
      try {
        if (all != null && all.newest != null) {
          all.end(this, storableNote);
        }
        probe.unlock();
      } catch (Throwable e) {
        probe.abandoned = true;
        throw e;
      }
      probe.doChores();
    }
  }
}
