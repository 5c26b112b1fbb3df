package io.cutwatch.checker.match;

import io.cutwatch.checker.index.Ripeness;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The changes that a matcher is about to take. They are drawn in batches, so that their keys can be
 * fetched from memory together, not one cache miss after another.
 */
final class ChangeQueue {
  private static final int BATCH = 128;
  private static final int DRAW_EFFORT = 10;

  private final RunIndex run;
  private final MergedEvents events;
  private final Share share;
  private final @Nullable Holdback holdback;
  private final Allowance allowance = new Allowance();
  private final List<Change> batch = new ArrayList<>();
  private int next;
  private long passed;
  private long nowNanos;

  ChangeQueue(RunIndex run, MergedEvents events, Share share, @Nullable Holdback holdback) {
    this.holdback = holdback;
    this.run = run;
    this.events = events;
    this.share = share;
  }

  /** Notices what has been read since the last call. */
  void poll(long nowNanos, Ripeness ripeness) {
    events.poll(ripeness);
    this.nowNanos = nowNanos;
    allowance.earn(nowNanos);
  }

  boolean hasDrawn() {
    return next < batch.size();
  }

  /** Once the last batch is taken, draws the next. Returns false if no event was due. */
  boolean draw(Ripeness ripeness) {
    batch.clear();
    next = 0;
    int unripe = ripeness.isOverdue() && !run.facts().finished() ? allowance.eventsLeft() : 0;
    int most = holdback == null ? BATCH : Holdback.BATCH;
    int drawn = 0;
    for (; drawn < most && (events.hasRipe() || (drawn < unripe && events.hasUnripe())); drawn++) {
      Change change = events.take(ripeness);
      if (change != null && share.needs(change)) {
        batch.add(change);
      }
    }
    allowance.spend(drawn);
    run.effort().spend((long) DRAW_EFFORT * drawn);
    passed += drawn - batch.size();
    if (holdback != null) {
      holdback.exchange(batch, nowNanos, drawn < most && run.facts().finished());
    }
    return drawn > 0 || hasDrawn();
  }

  List<Change> batch() {
    return batch;
  }

  Change take() {
    passed++;
    return batch.get(next++);
  }

  /** How many events have been taken, or passed over. */
  long passed() {
    return passed;
  }

  /** Every change up to this time has been taken. */
  long through(Timeline timeline) {
    for (List<Change> drawn : List.of(batch.subList(next, batch.size()), held())) {
      for (Change change : drawn) {
        if (change.process() == timeline) {
          return change.time() - 1;
        }
      }
    }
    return events.through(timeline);
  }

  private List<Change> held() {
    return holdback == null ? List.of() : holdback.held();
  }

  boolean isDrained() {
    return !hasDrawn() && held().isEmpty() && events.isDrained();
  }

  long eventsBehind() {
    return batch.size() - next + events.eventsBehind();
  }

  void save(Saver out) {
    events.save(out);
    out.put(batch.size() - next + held().size());
    batch.subList(next, batch.size()).forEach(change -> change.save(out));
    held().forEach(change -> change.save(out));
  }

  void load(Loader in) {
    events.load(in);
    for (int left = in.nextInt(); left > 0; left--) {
      batch.add(Change.load(in, run));
    }
    if (holdback != null) {
      holdback.takeBack(batch);
    }
  }
}
