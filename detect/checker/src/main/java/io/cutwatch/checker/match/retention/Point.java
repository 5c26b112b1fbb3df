package io.cutwatch.checker.match.retention;

import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** A Lamport time of a process. */
record Point(Timeline process, long time) {
  /** The sending of the last message between two of its times, if that has been read. */
  static @Nullable Point lastHeardBy(RunIndex run, Timeline hearer, long after, long through) {
    OptionalLong last = hearer.lastReceive(after, through);
    if (last.isEmpty()) {
      return null;
    }
    Timeline sender = run.numbered(PackedPoint.timeline(last.getAsLong()));
    long sentAt = PackedPoint.time(last.getAsLong());
    return sentAt <= sender.known() ? new Point(sender, sentAt) : null;
  }
}
