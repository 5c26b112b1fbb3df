package io.cutwatch.checker.match.changes;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;
import java.util.List;

/**
 * The changes that a matcher is about to take. They are drawn in batches, so that their keys can be
 * fetched from memory together, not one cache miss after another.
 */
public final class ChangeQueue {
  private static final int BATCH = 128;
  private static final int DRAW_EFFORT = 10;

  private final RunIndex run;
  private final Effort effort;
  private final MergedEvents events;

  /** A new array each time: a store into an old one would give the collector a card to scan. */
  private Change[] batch = {};

  private int next;
  private long passed;

  public ChangeQueue(Shard shard, MergedEvents events) {
    run = shard.run();
    effort = shard.effort();
    this.events = events;
  }

  /** Notices what has been read since the last call. */
  public void poll() {
    events.poll();
  }

  public void close() {
    events.close();
  }

  public boolean hasDrawn() {
    return next < batch.length;
  }

  /** Once the last batch is taken, draws the next. Returns false if no event was due. */
  public boolean draw() {
    next = 0;
    batch = events.draw(run.thresholds().cap(BATCH));
    int drawn = events.lastDrawn();
    effort.spend((long) DRAW_EFFORT * drawn);
    passed += drawn - batch.length;
    return drawn > 0;
  }

  public List<Change> batch() {
    return Arrays.asList(batch);
  }

  public Change take() {
    passed++;
    return batch[next++];
  }

  /** How many events have been taken, or passed over. */
  public long passed() {
    return passed;
  }

  /** Every change up to this time has been taken. */
  public long through(Timeline timeline) {
    for (int i = next; i < batch.length; i++) {
      if (batch[i].process() == timeline) {
        return batch[i].time() - 1;
      }
    }
    return events.through(timeline);
  }

  public boolean hasPassed(Base base) {
    return Arrays.stream(batch, next, batch.length).noneMatch(change -> change.isIn(base))
        && events.hasPassed(base);
  }

  /** Whether changes are left, and all of them wait for their causes. */
  public boolean isHeld() {
    return !hasDrawn() && !events.hasReady() && events.hasEarly();
  }

  public boolean isDrained() {
    return !hasDrawn() && events.isDrained();
  }

  public long eventsBehind() {
    return batch.length - next + events.eventsBehind();
  }

  public void save(Saver out) {
    events.save(out);
    out.put(batch.length - next);
    Arrays.stream(batch, next, batch.length).forEach(change -> change.save(out));
  }

  public void load(Loader in) {
    events.load(in);
    batch = new Change[in.nextInt()];
    Arrays.setAll(batch, each -> Change.load(in, run));
  }
}
