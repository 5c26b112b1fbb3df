package io.cutwatch.probe;

import java.util.Locale;

/** What a stamp carries. All processes of a run must use the same kind. */
public enum StampKind {
  /** The sender's vector clock, or on a {@link Channel} its difference. */
  VECTOR,

  /** The sender's own entry alone, in 16 bytes. Checkers complete the vector clock. */
  DIRECT;

  public static final StampKind DEFAULT = DIRECT;

  /** Reads {@code vector} or {@code direct}, in any case. */
  public static StampKind parse(String text) {
    for (StampKind kind : values()) {
      if (kind.name().equalsIgnoreCase(text)) {
        return kind;
      }
    }
    throw new IllegalArgumentException("stamps are vector or direct, not \"" + text + '"');
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
