package io.cutwatch.checker.match;

import io.cutwatch.checker.index.Ripeness;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;

/** Finds the earliest matches of one {@link Pattern}. */
interface Matcher {
  /** Works until the run's effort is spent. Returns whether it has more to do at once. */
  boolean step(long nowNanos, Ripeness ripeness);

  /** Whether it has reported every match that the history read so far proves. */
  boolean isSettled();

  /** A rough count of the events that it has yet to look at. */
  long eventsBehind();

  String waitingFor();

  void save(Saver out);

  void load(Loader in);
}
