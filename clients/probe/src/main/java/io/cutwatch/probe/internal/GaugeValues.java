package io.cutwatch.probe.internal;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The gauges of a probe that have values, in bounded memory. It lets the probe skip a set that
 * changes nothing, and state every value again after a gap. Once a key has not fitted, every call
 * for an absent key counts as a change. Not thread-safe.
 */
final class GaugeValues {
  /** With no text, this number stands for no key. */
  static final long NO_KEY = Texts.NOT_DECIMAL;

  private static final int MAX_BYTES = 4 << 20;
  private static final int ENTRY_BYTES = 80;
  private static final int STRING_BYTES = 48;

  /** A gauge. Its value is no part of its identity. */
  static final class Entry {
    DeclaredFlag flag;
    long key;
    @Nullable String text;
    long value;

    private Entry(DeclaredFlag flag) {
      this.flag = flag;
    }

    private int bytes() {
      return ENTRY_BYTES + (text == null ? 0 : STRING_BYTES + 2 * text.length());
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Entry that
          && flag.name.equals(that.flag.name)
          && key == that.key
          && Objects.equals(text, that.text);
    }

    @Override
    public int hashCode() {
      return flag.name.hashCode() + (text == null ? Long.hashCode(key) : text.hashCode());
    }
  }

  private final Map<Entry, Entry> entries = new HashMap<>();

  /** Used for look-ups until it is added, so that only a new key allocates. */
  private @Nullable Entry spare;

  private int bytes;
  private boolean complete = true;

  static boolean hasKey(long key, @Nullable String text) {
    return key != NO_KEY || text != null;
  }

  /** Returns whether that may be a change. */
  boolean set(DeclaredFlag flag, long key, @Nullable String text, long value) {
    Entry sought = sought(flag, key, text);
    Entry found = entries.get(sought);
    if (found != null) {
      long before = found.value;
      found.value = value;
      return before != value;
    }
    if (hasKey(key, text) && bytes + sought.bytes() > MAX_BYTES) {
      complete = false;
    } else {
      spare = null;
      sought.value = value;
      bytes += sought.bytes();
      entries.put(sought, sought);
    }
    return true;
  }

  /** Returns whether that may be a change. */
  boolean clear(DeclaredFlag flag, long key, @Nullable String text) {
    Entry removed = entries.remove(sought(flag, key, text));
    if (removed == null) {
      return !complete && hasKey(key, text);
    }
    bytes -= removed.bytes();
    return true;
  }

  void forgetKeysOf(DeclaredFlag flag) {
    complete = false;
    for (Entry entry : entries.values().toArray(new Entry[0])) {
      if (entry.flag.name.equals(flag.name) && hasKey(entry.key, entry.text)) {
        clear(flag, entry.key, entry.text);
      }
    }
  }

  boolean isComplete() {
    return complete;
  }

  Collection<Entry> all() {
    return entries.values();
  }

  private Entry sought(DeclaredFlag flag, long key, @Nullable String text) {
    Entry entry = spare == null ? new Entry(flag) : spare;
    spare = entry;
    entry.flag = flag;
    entry.key = key;
    entry.text = text;
    return entry;
  }
}
