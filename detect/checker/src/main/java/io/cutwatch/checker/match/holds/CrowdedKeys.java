package io.cutwatch.checker.match.holds;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;

/** A list of one term's crowded keys, the latest first. */
final class CrowdedKeys {
  private static final int NEXT = 0;
  private static final int SETTLED = 1;
  private static final int LANES = 2;
  private static final int CLEARINGS = 3;
  private static final int UNCOVERED = 4;
  private static final int TEXT = 5;

  private final Scratch scratch;
  private long latest;

  CrowdedKeys(Scratch scratch) {
    this.scratch = scratch;
  }

  long add(Key key) {
    String text = key.text();
    long crowd = scratch.allocate(Arena.INSTANCES, (long) TEXT + Scratch.wordsFor(text));
    scratch.set(crowd + NEXT, latest);
    scratch.setText(crowd + TEXT, text);
    latest = crowd;
    return crowd;
  }

  String key(long crowd) {
    return scratch.getText(crowd + TEXT);
  }

  /** The most that any process has. */
  int lanes(long crowd) {
    return crowd == NULL ? 0 : (int) scratch.get(crowd + LANES);
  }

  void useLane(long crowd, int lane) {
    scratch.set(crowd + LANES, Math.max(lanes(crowd), lane + 1));
  }

  /** Notes how many restarts and gaps there have been, and returns whether that is news. */
  boolean noteClearings(long crowd, long clearings) {
    boolean isNews = scratch.get(crowd + CLEARINGS) != clearings;
    if (isNews) {
      scratch.set(crowd + CLEARINGS, clearings);
    }
    return isNews;
  }

  /** Its holds are no longer linked into chains. */
  void uncover(long crowd) {
    scratch.set(crowd + UNCOVERED, 1);
  }

  boolean isUncovered(long crowd) {
    return crowd != NULL && scratch.get(crowd + UNCOVERED) != 0;
  }

  /** It has its detection, or can get none, and so leaves the list. */
  void settle(long crowd) {
    scratch.set(crowd + SETTLED, 1);
  }

  boolean isSettled(long crowd) {
    return crowd != NULL && scratch.get(crowd + SETTLED) != 0;
  }

  long first() {
    latest = firstUnsettled(latest);
    return latest;
  }

  long after(long crowd) {
    long next = firstUnsettled(scratch.get(crowd + NEXT));
    scratch.set(crowd + NEXT, next);
    return next;
  }

  private long firstUnsettled(long from) {
    long crowd = from;
    while (isSettled(crowd)) {
      crowd = scratch.get(crowd + NEXT);
    }
    return crowd;
  }

  void save(Saver out) {
    out.put(latest);
  }

  void load(Loader in) {
    latest = in.nextLong();
  }
}
