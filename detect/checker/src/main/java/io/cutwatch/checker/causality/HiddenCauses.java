package io.cutwatch.checker.causality;

import static java.util.Objects.requireNonNull;

import io.cutwatch.checker.base.Cutoff;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Whether an end could precede some starts by way of a doubt: a receive whose stamp is missing.
 *
 * <p>That stamp may have come from anywhere, at any Lamport time. But it told of nothing that came
 * after the receive, whether by messages or in {@link RealTime}. Every doubt behind the starts is
 * at or behind a <em>suspect</em>: a doubt that the records show, or the latest point of some
 * missing records. An end that is after every suspect cannot have caused a start.
 *
 * <p>Missing records are no suspect if an untainted point has heard of them, since their doubt
 * would have tainted it. Nor are they, with vector stamps, if their SKIP says that they held none.
 * A base does not say who had heard of a trimmed doubt, so every tainted start may have.
 */
public final class HiddenCauses {
  private record Suspect(TimedPoint point, boolean missing) {}

  private static final Comparator<TimedPoint> LATEST_FIRST =
      Comparator.comparingLong(TimedPoint::time)
          .thenComparingLong(point -> point.timeline().history())
          .reversed();

  private final RunIndex run;
  private final RealTime realTime;
  private final Cones cones;
  private final Cone past;
  private final Cone ofEnd;
  private final LongConsumer noting = this::note;

  /** Only the tainted ones. */
  private final List<TimedPoint> starts = new ArrayList<>();

  /** Of the doubts that have been found so far, the latest by the wall clocks. */
  private @Nullable TimedPoint latestDoubt;

  /** Null until the whole past has been searched. */
  private @Nullable List<Suspect> suspects;

  /** The latest point behind the starts whose records are yet to arrive. */
  private @Nullable TimedPoint late;

  private @Nullable TimedPoint culprit;
  private @Nullable Timeline awaited;

  public HiddenCauses(RunIndex run, Cones cones) {
    this.run = run;
    this.cones = cones;
    realTime = new RealTime(run);
    past = cones.create();
    ofEnd = cones.create();
  }

  public void clear() {
    past.clear();
    starts.clear();
    latestDoubt = null;
    suspects = null;
    late = null;
  }

  /** Add each before the first question, and only if it is tainted. */
  public void addStart(TimedPoint start) {
    starts.add(start);
    addPast(start.timeline(), start.time());
  }

  /** Something that a start had heard of, though no record of its history puts that before it. */
  public void addPast(Timeline timeline, long time) {
    past.add(timeline, time);
    note(PackedPoint.of(timeline.number(), time));
  }

  /**
   * Whether this point, or anything after it on its timeline, may be a hidden cause. Never YES, and
   * LOST only if no other history that is yet to arrive could change that.
   */
  public Answer mayInclude(TimedPoint end) {
    culprit = null;
    if (realTime.outlasts(end, starts)) {
      return Answer.NO;
    }
    ofEnd.clear();
    ofEnd.add(end.timeline(), end.time());
    if (findsCulpritNearby(end)) {
      return Answer.LOST;
    }
    List<Suspect> all = suspects == null ? findSuspects() : suspects;
    suspects = all;
    if (all.isEmpty() || run.base().hasUnnamedLosses()) {
      // The taint may come from a place that no record shows.
      culprit =
          starts.stream().filter(start -> start.timeline() != end.timeline()).findAny().orElse(end);
      return Answer.LOST;
    }
    return mayPrecedeAny(end, all);
  }

  /**
   * After LOST with a {@link #culprit}, which is the first that the search met: replaces it by the
   * one that every checker blames. That is a start's own doubt if one will do, since it takes no
   * search and no waiting, and else the latest by Lamport time. LATE if that is not yet known.
   */
  public Answer settleBlame(TimedPoint end) {
    Answer answer =
        blameFirst(end, starts.stream().map(start -> lastDoubt(start.timeline(), start.time())));
    if (answer != Answer.NO) {
      return answer;
    }
    long least = requireNonNull(culprit).time();
    while (least > 0 && past.scannedAbove() >= least) {
      past.explore(noting, least - 1);
    }
    List<Timeline> reached =
        run.all().stream().filter(each -> past.reached(each) >= least).toList();
    if (blameFirst(end, reached.stream().map(each -> lastDoubt(each, past.reached(each))))
        == Answer.LATE) {
      return Answer.LATE;
    }
    long blamed = requireNonNull(culprit).time();
    awaited =
        reached.stream()
            .filter(each -> past.reached(each) > Math.max(each.known(), blamed - 1))
            .filter(this::isExpected)
            .findFirst()
            .orElse(null);
    return awaited == null ? Answer.LOST : Answer.LATE;
  }

  /** NO if the end is after all of these doubts. */
  private Answer blameFirst(TimedPoint end, Stream<@Nullable TimedPoint> doubts) {
    for (TimedPoint doubt : doubts.filter(Objects::nonNull).sorted(LATEST_FIRST).toList()) {
      Answer after = isAfter(end, doubt);
      if (after == Answer.NO) {
        culprit = doubt;
        return Answer.LOST;
      }
      if (after == Answer.LATE && isExpected(requireNonNull(ofEnd.awaited()))) {
        awaited = ofEnd.awaited();
        return after;
      }
    }
    return Answer.NO;
  }

  /** The wording of a gap must not hold a later match up for history that may never come. */
  private boolean isExpected(Timeline unread) {
    return !unread.isSpent() && !run.hasReadEveryList();
  }

  /** Where doubts are many, a recent one mostly decides, which spares a search of all the past. */
  private boolean findsCulpritNearby(TimedPoint end) {
    TimedPoint tried = null;
    do {
      if (latestDoubt != null && !latestDoubt.equals(tried)) {
        tried = latestDoubt;
        if (isAfter(end, tried) == Answer.NO) {
          culprit = tried;
          return true;
        }
      }
    } while (past.explore(noting));
    return false;
  }

  private void note(long reached) {
    Timeline timeline = run.numbered(PackedPoint.timeline(reached));
    TimedPoint doubt = lastDoubt(timeline, PackedPoint.time(reached));
    if (doubt != null && (latestDoubt == null || doubt.latestWall() > latestDoubt.latestWall())) {
      latestDoubt = doubt;
    }
  }

  /** The timeline's own last doubt up to this time. */
  public static @Nullable TimedPoint lastDoubt(Timeline timeline, long time) {
    long at = timeline.breaks().lastDoubt(time);
    if (at == 0) {
      return null;
    }
    long wall = timeline.breaks().doubtWall(at);
    return new TimedPoint(timeline, at, wall, wall);
  }

  /** Doubts come first: each names a gap more exactly than missing records do. */
  private List<Suspect> findSuspects() {
    List<Suspect> found = new ArrayList<>();
    run.base().untraced().forEach((history, time) -> past.add(run.timeline(history), time));
    for (Cutoff cutoff : run.base().cutoffs()) {
      Timeline timeline = run.timeline(cutoff.history());
      boolean read = timeline.known() >= cutoff.time();
      past.add(timeline, read ? timeline.breaks().lastDoubt(cutoff.time()) : cutoff.time());
    }
    List<Timeline> reached = past.complete();
    reached.forEach(timeline -> addSuspects(timeline, found));
    if (found.stream().anyMatch(Suspect::missing)) {
      Cone untainted = cones.create();
      for (Timeline timeline : reached) {
        long read = Math.min(past.reached(timeline), timeline.known());
        untainted.add(timeline, timeline.breaks().lastUntainted(read));
      }
      found.removeIf(s -> s.missing && untainted.reaches(s.point.timeline(), s.point.time()));
      found.sort(Comparator.comparing(Suspect::missing));
    }
    return found;
  }

  private void addSuspects(Timeline timeline, List<Suspect> found) {
    long reached = past.reached(timeline);
    long read = Math.min(reached, timeline.known());
    TimedPoint doubt = lastDoubt(timeline, read);
    if (doubt != null) {
      found.add(new Suspect(doubt, false));
    }
    long dropped = timeline.breaks().lastMissingDoubt(read);
    if (dropped > (doubt == null ? 0 : doubt.time())) {
      found.add(new Suspect(TimedPoint.untimed(timeline, dropped), true));
    }
    if (reached > read) {
      TimedPoint unread = TimedPoint.untimed(timeline, reached);
      found.add(new Suspect(unread, true));
      if (!timeline.isSpent() && (late == null || reached > late.time())) {
        late = unread;
      }
    }
  }

  private Answer mayPrecedeAny(TimedPoint end, List<Suspect> all) {
    Answer answer = Answer.NO;
    for (Suspect suspect : all) {
      Answer after = isAfter(end, suspect.point);
      if (after == Answer.YES || (suspect.missing && wasHeardBefore(suspect.point, end))) {
        continue;
      }
      if (after == Answer.LATE) {
        awaited = ofEnd.awaited();
      } else if (suspect.missing && late != null && late.time() >= suspect.point.time()) {
        // Late records may clear missing ones: by being them, or by having heard of them.
        awaited = late.timeline();
      } else {
        culprit = suspect.missing ? null : suspect.point;
        return Answer.LOST;
      }
      answer = Answer.LATE;
    }
    return answer;
  }

  private Answer isAfter(TimedPoint end, TimedPoint suspect) {
    if (realTime.isBefore(suspect, end)) {
      return Answer.YES;
    }
    return realTime.isBefore(end, suspect)
        ? Answer.NO
        : ofEnd.shows(suspect.timeline(), suspect.time());
  }

  /** Whether the process of some start had heard of these records before the end, in real time. */
  private boolean wasHeardBefore(TimedPoint missing, TimedPoint end) {
    for (TimedPoint start : starts.subList(0, Math.min(starts.size(), Cones.KEPT))) {
      long event = realTime.lastEventBefore(start, end);
      if (event > 0
          && cones.of(start.timeline(), event).reaches(missing.timeline(), missing.time())) {
        return true;
      }
    }
    return false;
  }

  /** After LOST: the doubt that may hide the order, or null if lost records may. */
  public @Nullable TimedPoint culprit() {
    return culprit;
  }

  /** The history that the last LATE was waiting for. */
  public @Nullable Timeline awaited() {
    return awaited;
  }
}
