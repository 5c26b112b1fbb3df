package io.cutwatch.checker.causality;

import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.index.Frontier;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.Receives;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/**
 * The late histories that a scout does without. Their unread records may have carried any earlier
 * end to whoever heard of them, so such an end is in no match that could be proved without them.
 */
public final class Absentees {
  /** A search for an unread point gives up after this long. */
  private static final int MAX_TURNS = 32;

  private static final int LATEST_RECEIVES = 16;

  /** As for a turn of a {@link BidirectionalSearch}. */
  private static final int READ_EFFORT = 30;

  private final RunIndex run;
  private final Effort effort;
  private final Receives receives;
  private final Frontier frontier;
  private final BitSet absent = new BitSet();
  private final Handoffs handoffs;
  private final Cone past;
  private final LongConsumer noting = this::note;

  /** By timeline, how far it had been read when the scout set out. */
  private long[] readAtOutset;

  // By timeline: from this time on, it has heard of an unread point with at least that time.
  private long[] exposedFrom = {};
  private long[] exposure = {};

  private long reviewedVersion = -1;
  private boolean changed;
  private boolean othersAreLate;
  private long found;

  /** It has none until {@link #review}. */
  public Absentees(RunIndex run, Handoffs handoffs, Effort effort) {
    this.effort = effort;
    receives = new Receives(run);
    this.handoffs = handoffs;
    this.run = run;
    frontier = run.frontier();
    past = handoffs.cones().create();
    readAtOutset = run.all().stream().mapToLong(Timeline::known).toArray();
  }

  /** Takes in the late histories that have not grown since the scout set out. */
  public void review() {
    // A restored checker has yet to find that they are late.
    if (reviewedVersion == run.watermark().lateVersion() && run.watermark().hasLate()) {
      return;
    }
    reviewedVersion = run.watermark().lateVersion();
    changed =
        changed
            || absent.stream()
                .anyMatch(
                    each -> lacks(each, frontier.known(each)) || !run.watermark().mayCome(each));
    run.watermark()
        .late()
        .filter(each -> !absent.get(each) && frontier.known(each) < firstLacking(each))
        .filter(run.watermark()::mayCome)
        .forEach(absent::set);
    othersAreLate = run.watermark().late().anyMatch(each -> !absent.get(each));
  }

  public boolean includes(Timeline history) {
    return absent.get(history.number());
  }

  /** Whether the point is one that the scout does without. */
  public boolean lacks(int timeline, long time) {
    return absent.get(timeline) && time >= firstLacking(timeline);
  }

  public long firstLacking(int timeline) {
    return 1 + (timeline < readAtOutset.length ? readAtOutset[timeline] : 0);
  }

  /** Whether one has grown, or has been given up, since the scout set out. */
  public boolean haveChanged() {
    return changed;
  }

  /** Whether a host that is still late has shipped some of what the scout does without. */
  public boolean areReturning() {
    var shipping =
        absent.stream()
            .mapToObj(run::numbered)
            .filter(
                each -> lacks(each.number(), each.known()) || each.readProgress().unreadBytes() > 0)
            .map(Timeline::host)
            .collect(Collectors.toSet());
    return run.watermark().late().anyMatch(each -> shipping.contains(run.numbered(each).host()));
  }

  /** Whether other histories have become late, and that may be since they wait to be read. */
  public boolean crowdOthersOut() {
    return othersAreLate && (changed || run.hasBacklog());
  }

  public boolean areStillAway() {
    return !changed && !absent.isEmpty();
  }

  /** True only if the start follows the holder's end, or a later point that it {@link #lacks}. */
  public boolean mayCarry(int holder, long end, int timeline, long start) {
    if (timeline >= exposure.length) {
      exposedFrom = Arrays.copyOf(exposedFrom, run.all().size());
      exposure = Arrays.copyOf(exposure, run.all().size());
    }
    // A vector stamp brings all that its sender had heard, so its sender's records hide nothing.
    if (end >= start || !frontier.isDirect(timeline)) {
      return false;
    }
    if (exposureOf(timeline, start) > end
        || handoffs.isKnown(timeline, start, holder, end)
        || handoffs.hasGoBetween(timeline, start, holder, end)) {
      return true;
    }
    found = 0;
    noteLatestReceives(timeline, end, start);
    boolean follows =
        found <= end
            && (handoffs.plainlyFollows(run.numbered(timeline), start, run.numbered(holder), end)
                || searchPast(holder, end, timeline, start));
    if (found > exposure[timeline]) {
      exposedFrom[timeline] = start;
      exposure[timeline] = found;
    }
    return follows || found > end;
  }

  /** Mostly one of these comes from an absentee, or from a process that had heard from one. */
  private void noteLatestReceives(int timeline, long after, long through) {
    receives.read(timeline, after, through, LATEST_RECEIVES);
    effort.spend(READ_EFFORT + receives.size() / 2);
    for (int i = 0; i < receives.size(); i++) {
      note(receives.heard(i));
    }
  }

  /** Returns whether it met the holder's end. It stops at an unread point after that end, too. */
  private boolean searchPast(int holder, long end, int timeline, long start) {
    past.clear();
    past.add(run.numbered(timeline), start);
    for (int turn = 0; turn < MAX_TURNS && found <= end && past.scannedAbove() > end; turn++) {
      past.explore(noting, end);
      if (past.reached(holder) >= end) {
        return true;
      }
    }
    return false;
  }

  private long exposureOf(int timeline, long time) {
    return timeline < exposure.length && exposedFrom[timeline] <= time ? exposure[timeline] : 0;
  }

  private void note(long point) {
    int timeline = PackedPoint.timeline(point);
    long time = PackedPoint.time(point);
    found = Math.max(found, lacks(timeline, time) ? time : exposureOf(timeline, time));
  }

  public void save(Saver out) {
    long[] words = absent.toLongArray();
    out.put(words, words.length).put(readAtOutset, readAtOutset.length);
  }

  public void load(Loader in) {
    absent.or(BitSet.valueOf(in.nextLongs()));
    readAtOutset = in.nextLongs();
  }
}
