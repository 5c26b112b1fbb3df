package io.cutwatch.probe.internal;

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
  Hold begin(Object key, boolean isSet, @Nullable String note) {
    OfKey all = byKey.get(key);
    if (all == null) {
      all = new OfKey(key);
      all.plain = isSet ? all.link() : null;
      byKey.put(key, all);
    }
    return all.begin(note);
  }

  /** Returns false if the call is left to the flag's own table, since the key has no holds. */
  boolean set(Object key, boolean value, @Nullable String note) {
    OfKey all = byKey.get(key);
    if (all == null) {
      return false;
    }
    Open plain = all.plain;
    if (value && plain == null) {
      all.plain = all.begin(note);
    } else if (!value && plain != null) {
      all.plain = null;
      all.end(plain, note);
    }
    return true;
  }

  /** At the end of a gap. */
  void stateAgain() {
    byKey.values().forEach(OfKey::stateAgain);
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

    Open link() {
      var hold = new Open(this, begun++);
      hold.older = newest;
      if (newest != null) {
        newest.newer = hold;
      }
      newest = hold;
      return hold;
    }

    Open begin(@Nullable String note) {
      Open hold = link();
      if (hold.number == 0) {
        writeChange(true, note);
      } else {
        writeHold(hold.number, note);
      }
      return hold;
    }

    void end(Open hold, @Nullable String note) {
      hold.unlink();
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

  private final class Open implements Hold {
    final OfKey all;
    final long number;
    @Nullable Open older;
    @Nullable Open newer;
    boolean ended;

    Open(OfKey all, long number) {
      this.all = all;
      this.number = number;
    }

    void unlink() {
      ended = true;
      if (older != null) {
        older.newer = newer;
      }
      if (newer != null) {
        newer.older = older;
      } else {
        all.newest = older;
      }
      older = null;
      newer = null;
    }

    @Override
    public void close(@Nullable String note) {
      String storableNote = probe.storableNote(note);
      probe.aboutToBeUsed();
      probe.lock();
      try {
        if (!ended && all.newest != null) {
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
