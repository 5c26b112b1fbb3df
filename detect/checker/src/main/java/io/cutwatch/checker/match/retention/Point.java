package io.cutwatch.checker.match.retention;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Lamport time of a process. */
record Point(Timeline process, long time) {
  private static final int MAX_HOPS = 8;

  /** Goes back by each one's last receive after the cut, to a sender that is wanted. */
  @Nullable Point lastHeardOf(RunIndex run, Base base, Predicate<Timeline> wanted) {
    return Stream.iterate(lastSender(run, base), Objects::nonNull, hop -> hop.lastSender(run, base))
        .limit(MAX_HOPS)
        .filter(sender -> wanted.test(sender.process))
        .findFirst()
        .orElse(null);
  }

  /** Null if there is none, or its sending has not been read. */
  private @Nullable Point lastSender(RunIndex run, Base base) {
    OptionalLong last = process.lastReceive(base.cutoff(process.history()).time(), time);
    if (last.isEmpty()) {
      return null;
    }
    Timeline sender = run.numbered(PackedPoint.timeline(last.getAsLong()));
    long sentAt = PackedPoint.time(last.getAsLong());
    return sentAt <= sender.known() ? new Point(sender, sentAt) : null;
  }
}
