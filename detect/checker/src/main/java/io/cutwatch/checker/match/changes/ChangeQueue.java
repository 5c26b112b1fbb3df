package io.cutwatch.checker.match.changes;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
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

  private final List<Change> batch = new ArrayList<>();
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
    return next < batch.size();
  }

  /** Once the last batch is taken, draws the next. Returns false if no event was due. */
  public boolean draw() {
    batch.clear();
    next = 0;

    int drawn = events.draw(run.thresholds().cap(BATCH), batch);

    effort.spend((long) DRAW_EFFORT * drawn);
    passed += drawn - batch.size();
    return drawn > 0;
  }

  public List<Change> batch() {
    return batch;
  }

  public Change take() {
    passed++;
    return batch.get(next++);
  }

  /** How many events have been taken, or passed over. */
  public long passed() {
    return passed;
  }

  /** Every change up to this time has been taken. */
  public long through(Timeline timeline) {
    for (int i = next; i < batch.size(); i++) {
      if (batch.get(i).process() == timeline) {
        return batch.get(i).time() - 1;
      }
    }
    return events.through(timeline);
  }

  public boolean hasPassed(Base base) {
    return batch.subList(next, batch.size()).stream().noneMatch(change -> change.isIn(base))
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
    return batch.size() - next + events.eventsBehind();
  }

  public void save(Saver out) {
    events.save(out);
    out.put(batch.size() - next);
    batch.subList(next, batch.size()).forEach(change -> change.save(out));
  }

  public void load(Loader in) {
    events.load(in);
    for (int left = in.nextInt(); left > 0; left--) {
      batch.add(Change.load(in, run));
    }
  }
}
