package io.cutwatch.wire;

import java.util.Locale;

/** What a credential is for. */
public enum Role {
  /** To send history. */
  SHIP,
  /** To read. */
  VIEW,
  /** Both of those, and to start and finish runs, and add and re-arm watches. */
  RUN,
  /** All that, and to destroy. */
  ADMINISTER;

  public boolean includes(Role other) {
    return this == other || this == ADMINISTER || (this == RUN && other != ADMINISTER);
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
