package io.cutwatch.checker.match.retention;

import io.cutwatch.checker.base.Base;
import io.cutwatch.checker.index.EventCursor;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.index.Watermark;
import io.cutwatch.checker.match.elimination.KeptInterval;
import io.cutwatch.checker.match.elimination.Matcher;
import io.cutwatch.checker.match.elimination.WatchContext;
import io.cutwatch.checker.match.pattern.Pattern;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.ArrayList;
import java.util.List;

/**
 * Stands in for the {@code VariableMatcher} of an arming that has ended, once that matcher has been
 * through all history of the arming's time. This class only looks out for more such history, which
 * is rare: the arming must then be checked again from the start.
 */
public final class DormantMatcher implements Matcher {
  /** A process that has had no event since the arming ended, as far as this time. */
  private record Quiet(Timeline process, long through, boolean ended) {}

  private final WatchContext watch;
  private final RunIndex run;
  private final Pattern pattern;
  private final List<Quiet> quiet = new ArrayList<>();
  private int processesSeen;
  private long lookedVersion = -1;
  private boolean woken;

  public DormantMatcher(WatchContext watch, Pattern pattern) {
    this.watch = watch;
    this.pattern = pattern;
    run = watch.run();
    processesSeen = run.opened().size();
    run.opened().stream()
        .filter(process -> !watch.endedBefore(process, process.known()))
        .forEach(process -> quiet.add(new Quiet(process, process.known(), process.hasEnded())));
  }

  /** Whether history of the arming's time has arrived. */
  public boolean isWoken() {
    if (lookedVersion != run.version()) {
      lookedVersion = run.version();
      for (; processesSeen < run.opened().size(); processesSeen++) {
        woken |= !watch.endedBefore(run.opened().get(processesSeen), 0);
      }
      quiet.removeIf(this::hasEvent);
    }
    return woken;
  }

  private boolean hasEvent(Quiet each) {
    EventCursor next = EventCursor.after(each.process, each.through);
    woken |= next.hasNext() && !watch.endedBefore(each.process, next.time());
    // A death is no event, but it can begin an interval.
    woken |=
        watch.limits().seesDeaths()
            && !each.ended
            && each.process.hasEnded()
            && !next.hasNext()
            && !watch.origin().endedBefore(each.process.latestWall());
    return next.hasNext();
  }

  @Override
  public boolean step(long nowNanos, Watermark watermark) {
    return isWoken();
  }

  @Override
  public boolean isSettled() {
    return !isWoken();
  }

  @Override
  public boolean need(TrimBounds bounds) {
    if (!isWoken() && watch.origin().condition().hasCycle()) {
      bounds.noteSwept(watch.origin().latestStart() + 1);
    } else if (!woken) {
      bounds.searchLater(
          pattern.atoms(), Timeline::known, seen -> new CommonPast(watch, pattern, seen, bounds));
    }
    return !woken;
  }

  @Override
  public boolean hasPassed(Base base) {
    return !woken
        && quiet.stream()
            .allMatch(each -> base.cutoff(each.process.history()).lastEvent() <= each.through)
        && run.opened().stream()
            .skip(processesSeen)
            .allMatch(unseen -> base.cutoff(unseen.history()).time() == 0);
  }

  @Override
  public long eventsBehind() {
    return 0;
  }

  @Override
  public String waitingFor() {
    return "";
  }

  @Override
  public List<KeptInterval> recentIntervals() {
    return List.of();
  }

  @Override
  public DormantMatcher dormant() {
    return this;
  }

  @Override
  public void save(Saver out) {
    out.put(woken).put(processesSeen).put(quiet.size());
    quiet.forEach(each -> out.put(each.process.number()).put(each.through).put(each.ended));
  }

  @Override
  public void load(Loader in) {
    woken = in.nextBoolean();
    processesSeen = in.nextInt();
    quiet.clear();
    for (int left = in.nextInt(); left > 0; left--) {
      quiet.add(new Quiet(run.numbered(in.nextInt()), in.nextLong(), in.nextBoolean()));
    }
  }
}
