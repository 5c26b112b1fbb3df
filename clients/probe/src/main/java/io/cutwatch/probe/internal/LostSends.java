package io.cutwatch.probe.internal;

import io.cutwatch.history.HistoryFormat;

/** Records the signals that leave a probe with no stamp. Every call needs the probe's lock. */
final class LostSends {
  private final RecordingProbe probe;
  private int announced;

  /** The time of the last that was recorded. Another at that time would say no more. */
  private long recordedAt = -1;

  /** A gap has swallowed one. */
  private boolean isOwed;

  LostSends(RecordingProbe probe) {
    this.probe = probe;
  }

  void announce() {
    announced++;
    write();
  }

  void sendAnnounced() {
    announced--;
    isOwed = true;
    write();
  }

  void send() {
    if (recordedAt != probe.time) {
      isOwed = true;
      write();
    }
  }

  /** States what is owed or announced, as is also due at the end of a gap. */
  void write() {
    if (isOwed && !probe.closed) {
      probe.mark(HistoryFormat.MARK_ALIVE, HistoryFormat.NO_WALL);
      isOwed = !probe.writeSignal(HistoryFormat.SIGNAL_NOW);
      recordedAt = probe.time;
    }
    if (announced > 0 && !probe.closed) {
      probe.writeSignal(HistoryFormat.SIGNAL_AHEAD);
    }
  }
}
