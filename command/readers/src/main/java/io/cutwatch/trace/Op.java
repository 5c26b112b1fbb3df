package io.cutwatch.trace;

/** What a line of a trace does. */
enum Op {
  RAISE,
  LOWER,
  BEGIN_HOLD,
  END_HOLD,
  SET_GAUGE,
  CLEAR_GAUGE,
  SEND,
  RECV,
  END,
  RESTART,

  /** Only a {@link Script} has gaps. */
  BEGIN_GAP,
  END_GAP,
  /** Only gives a time at which the process lived. */
  ALIVE;

  boolean begins() {
    return this == RAISE || this == BEGIN_HOLD || this == SET_GAUGE;
  }
}
