package io.cutwatch.checker.match.elimination;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.match.keys.Balance;
import io.cutwatch.checker.match.retention.DormantMatcher;
import io.cutwatch.checker.match.retention.TrimBounds;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.Insight;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the earliest matches of one {@code Pattern}. */
public interface Matcher {
  /** Works until the run's effort is spent. Returns whether it has more to do at once. */
  boolean step(long nowNanos, Watermark watermark);

  /** Whether the matcher has reported every match that the history read so far proves. */
  boolean isSettled();

  /**
   * After a step: whether it can find nothing more until its shard's {@code wake} has run, or the
   * index's {@code outlineVersion} has risen.
   */
  default boolean maySleep() {
    return false;
  }

  /** Whether it can take no further change until more history has come. */
  default boolean isHeld() {
    return false;
  }

  /** Says which history it still needs, or returns false if it cannot say just now. */
  boolean need(TrimBounds bounds);

  /** The watch has a later base, and so what ended in its cut can be freed. */
  default void rebased() {}

  /**
   * Whether the matcher has been through all events in the base's cut, and so can do without them.
   * Those may be gone already, so it must read no history.
   */
  boolean hasPassed(Base base);

  /** Null unless it takes changes from the index, has every key of its part, and has none left. */
  default @Nullable Balance balance() {
    return null;
  }

  /** A rough count of the events that it has yet to look at. */
  long eventsBehind();

  String waitingFor();

  /** A few intervals around its latest near miss. */
  List<KeptInterval> recentIntervals();

  /** Empty if the pattern has variables, and so no fixed parts. */
  default List<Insight.PartCount> partCounts() {
    return List.of();
  }

  /** A stand-in that needs no scratch, if its arming has ended and nothing is left to do. */
  default @Nullable DormantMatcher dormant() {
    return null;
  }

  /** Gives back the heap that it holds of the run's allowances. */
  default void close() {}

  void save(Saver out);

  void load(Loader in);
}
