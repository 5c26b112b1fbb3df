package io.cutwatch.trace;

/** What a line of a trace does. */
enum Op {
  RAISE,
  LOWER,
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
  ALIVE
}
