package io.cutwatch.checker.match.elimination;

import static io.cutwatch.history.HistoryFormat.NO_WALL;

import io.cutwatch.checker.causality.Cone;
import io.cutwatch.checker.causality.Cones;
import io.cutwatch.checker.causality.HiddenCauses;
import io.cutwatch.checker.causality.RealTime;
import io.cutwatch.checker.causality.TimedPoint;
import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.pattern.Instance;
import io.cutwatch.checker.match.pattern.LeastBinding;
import io.cutwatch.checker.match.pattern.Literal;
import io.cutwatch.checker.match.results.Gaps;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The matches of one watch that were passed over because a missing stamp may rule them out.
 *
 * <p>The first of each instance is a gap that names its intervals. Of too many, it keeps those
 * whose last starts come first. One more gap stands for all others, and every later detection names
 * that. Beyond the {@link DoubtHorizon}, the watch skips whatever a doubt {@link #hides}.
 */
public final class DoubtGaps {
  private static final int MAX_NAMED = 16;
  private static final int TURNS_BACK = 8;
  private static final int MAX_INTERVALS_NAMED = 4;
  private static final int MAX_PART_CHARACTERS = 200;

  /** For an interval's number, so that a gap's words do not depend on where a turn ends. */
  private static final long COUNTING_EFFORT = 100_000;

  /**
   * A gap, and the hashes by which a later detection finds it.
   *
   * @param flags leaves the processes out, since AT LEAST may choose others
   */
  private record Named(SweepPosition lastStart, long instance, long flags, Gap gap) {
    static final Comparator<Named> ORDER =
        Comparator.comparing(Named::lastStart).thenComparingLong(Named::instance);
  }

  /** A process follows this doubt from some time on. */
  private record Followed(long since, TimedPoint doubt) {}

  private final WatchContext watch;
  private final RealTime realTime;
  private final List<Named> named = new ArrayList<>();
  private final Map<Timeline, Followed> followed = new HashMap<>();
  private final DoubtHorizon horizon = new DoubtHorizon();
  private @Nullable Timeline lastDoubter;

  DoubtGaps(WatchContext watch) {
    this.watch = watch;
    realTime = new RealTime(watch.run());
  }

  /** The heads would match, but the doubt may put this one's end before another's start. */
  void passOver(Intervals head, List<? extends Intervals> parts, TimedPoint doubt) {
    if (mayName(parts)) {
      count(parts, () -> gapAt(doubt, describe(head, parts), Gap::ofDoubt));
    } else {
      noteFollowers(parts, doubt);
    }
  }

  /** The same for a signal that left with no stamp, no earlier than this point. */
  void passOverSent(Intervals head, List<? extends Intervals> parts, TimedPoint sent) {
    if (mayName(parts)) {
      count(parts, () -> gapAt(sent, describe(head, parts), Gap::ofUnsentStamp));
    }
  }

  private void count(List<? extends Intervals> parts, Supplier<Gap> gap) {
    SweepPosition lastStart = lastStartOf(parts);
    var instance = new Instance(literalsOf(parts).toList());
    if (watch.isDetected(instance) || watch.wasDetected(instance)) {
      return; // Only a match before the reported one is a gap, and that detection names it.
    }
    horizon.count(lastStart, instance.idHigh() + hashOfStarts(parts));
    if (isFirst(instance.idHigh(), lastStart)) {
      name(new Named(lastStart, instance.idHigh(), flagsOf(parts), gap.get()));
    }
    keepTheFirst();
  }

  /** Whether a gap may yet name the match of these heads. */
  boolean mayName(List<? extends Intervals> parts) {
    return !horizon.isBefore(lastStartOf(parts));
  }

  private static SweepPosition lastStartOf(List<? extends Intervals> parts) {
    return parts.stream().map(SweepPosition::of).max(Comparator.naturalOrder()).orElseThrow();
  }

  private static long hashOfStarts(List<? extends Intervals> parts) {
    return parts.stream()
        .mapToLong(part -> Hashes.mix(Hashes.mix(part.timeline().history()) + part.start()))
        .sum();
  }

  private boolean isFirst(long instance, SweepPosition lastStart) {
    return named.stream()
        .noneMatch(each -> each.instance == instance && !lastStart.isBefore(each.lastStart));
  }

  private void name(Named first) {
    named.removeIf(each -> each.instance == first.instance);
    named.add(first);
    named.sort(Named.ORDER);
  }

  /** The gaps of earlier checkers count, or each that starts at a base would add as many again. */
  private void keepTheFirst() {
    List<Gap> inherited = watch.origin().gaps().stream().filter(Gap::hasADoubt).distinct().toList();
    List<Named> excess =
        named.stream()
            .filter(each -> !inherited.contains(each.gap))
            .skip(Math.max(0, MAX_NAMED - inherited.size()))
            .toList();
    excess.forEach(each -> horizon.moveBackTo(each.lastStart));
    named.removeIf(each -> excess.contains(each) || horizon.isBefore(each.lastStart));
  }

  /** Takes over those of a scout's gaps that one of its detections names. */
  void adopt(DoubtGaps scouted, List<Gap> reported) {
    for (Named gap : scouted.named) {
      if (reported.contains(gap.gap) && isFirst(gap.instance, gap.lastStart)) {
        name(gap);
      }
    }
    horizon.moveBackTo(scouted.horizon);
    keepTheFirst();
  }

  /** Drops the instance's gap, if a checker at another base has named it in other words. */
  void giveWay(Instance instance, List<Gap> theirs) {
    if (theirs.stream().anyMatch(Gap::hasADoubt)) {
      named.removeIf(each -> each.instance == instance.idHigh() && !theirs.contains(each.gap));
    }
  }

  boolean isEmpty() {
    return named.isEmpty() && !horizon.exists();
  }

  private void noteFollowers(List<? extends Intervals> parts, TimedPoint doubt) {
    for (Intervals part : parts.subList(0, Math.min(parts.size(), Cones.KEPT))) {
      long start = part.leastStart();
      if (start > doubt.time()
          && watch.handoffs().follows(part.timeline(), start, doubt.timeline(), doubt.time())) {
        followed.put(part.timeline(), new Followed(start, doubt));
        lastDoubter = doubt.timeline();
      }
    }
  }

  /**
   * Whether the watch may skip the intervals that end with this event, or before, for a start on
   * another process: no match with them could be proved, and none would add a gap.
   */
  public boolean hides(Timeline starter, long start, Timeline process, long event) {
    if (!horizon.exists()
        || starter == process
        || !starter.breaks().isTainted(start)
        || !horizon.spares(SweepPosition.of(starter, start))) {
      return false;
    }
    TimedPoint end = TimedPoint.ofEvent(process, event);
    TimedPoint own = HiddenCauses.lastDoubt(starter, start);
    Followed other = followed.get(starter);
    if (isBefore(end, own)
        || (other != null && other.since <= start && isBefore(end, other.doubt))) {
      return true;
    }
    Timeline doubter = other == null ? lastDoubter : other.doubt.timeline();
    return doubter != null
        && (other == null || other.since != start)
        && isBefore(end, HiddenCauses.lastDoubt(doubter, start))
        && isBefore(end, lookBack(starter, start, doubter));
  }

  private boolean isBefore(TimedPoint end, @Nullable TimedPoint doubt) {
    return doubt != null && realTime.isBefore(end, doubt);
  }

  /** A server that lacks stamps goes on doing so. A short search for it spares an elimination. */
  private @Nullable TimedPoint lookBack(Timeline starter, long start, Timeline doubter) {
    Cone past = watch.handoffs().cones().of(starter, start);
    for (int turn = 0; turn < TURNS_BACK && past.reached(doubter) == 0; turn++) {
      past.explore(found -> {});
    }
    TimedPoint doubt = HiddenCauses.lastDoubt(doubter, past.reached(doubter));
    if (doubt != null) {
      followed.put(starter, new Followed(start, doubt));
    }
    return doubt;
  }

  public boolean mayHideAny() {
    return horizon.exists();
  }

  Stream<Gap> all() {
    return Stream.concat(named.stream().map(Named::gap), further());
  }

  /** Those in which an earlier match than that of these heads may hide. */
  Stream<Gap> before(Instance instance, List<? extends Intervals> heads) {
    if (named.isEmpty()) {
      return further();
    }
    long flags = flagsOf(heads);
    boolean chosen = !instance.quotas().isEmpty();
    return Stream.concat(
        named.stream()
            .filter(each -> chosen ? each.flags == flags : each.instance == instance.idHigh())
            .map(Named::gap),
        further());
  }

  private Stream<Gap> further() {
    return horizon.exists() ? Stream.of(Gap.FURTHER_DOUBTS) : Stream.empty();
  }

  private static Stream<Literal> literalsOf(List<? extends Intervals> parts) {
    return parts.stream().flatMap(part -> part.literals().stream());
  }

  private static long flagsOf(List<? extends Intervals> parts) {
    return literalsOf(parts)
        .mapToLong(term -> Hashes.of(Hashes.of(0, term.flagName()), term.key()))
        .distinct()
        .sum();
  }

  /** Names the head first, and of a wide cut only a few more: those that started last. */
  private String describe(Intervals head, List<? extends Intervals> parts) {
    Comparator<Intervals> latestFirst =
        Comparator.<Intervals>comparingLong(part -> -part.start())
            .thenComparing(Intervals::timeline, LeastBinding.BY_NAME);
    String others =
        parts.stream()
            .filter(part -> part.timeline() != head.timeline())
            .sorted(latestFirst)
            .limit(MAX_INTERVALS_NAMED - 1)
            .map(this::describe)
            .collect(Collectors.joining(", "));
    int more = parts.size() - MAX_INTERVALS_NAMED;
    return describe(head) + " with " + others + (more > 0 ? " and " + more + " more" : "");
  }

  private interface Wording {
    Gap of(String process, String history, @Nullable Long micros, String match);
  }

  private static Gap gapAt(TimedPoint doubt, String match, Wording wording) {
    Timeline doubter = doubt.timeline();
    String history = HistoryIds.format(doubter.history());
    return wording.of(doubter.process(), history, Gaps.wall(doubt.latestWall()), match);
  }

  private String describe(Intervals head) {
    // The terms' own order depends on which of the instance's bindings was proposed first.
    String part = String.join(" AND ", Literal.spell(head.literals()).stream().sorted().toList());
    if (part.codePointCount(0, part.length()) > MAX_PART_CHARACTERS) {
      part = part.substring(0, part.offsetByCodePoints(0, MAX_PART_CHARACTERS)) + "...";
    }
    long number =
        watch.shard().effort().apart(COUNTING_EFFORT, () -> watch.origin().numberOf(head));
    return number == Intervals.UNNUMBERED
        ? "the interval of " + part + " from event " + head.timeline().positionAt(head.start())
        : "interval " + number + " of " + part;
  }

  void save(Saver out) {
    horizon.save(out);
    out.put(named.size());
    for (Named each : named) {
      Gap gap = each.gap;
      Long wall = gap.fromMicros();
      each.lastStart.save(out);
      out.put(each.instance).put(each.flags).put(gap.process()).put(gap.reason());
      out.put(Objects.requireNonNull(gap.history())).put(wall == null ? NO_WALL : wall);
    }
  }

  void load(Loader in) {
    horizon.load(in);
    for (int left = in.nextInt(); left > 0; left--) {
      named.add(new Named(SweepPosition.load(in), in.nextLong(), in.nextLong(), loadGap(in)));
    }
  }

  private static Gap loadGap(Loader in) {
    String process = in.nextText();
    String reason = in.nextText();
    String history = in.nextText();
    Long wall = Gaps.wall(in.nextLong());
    return new Gap(process, reason, true, history, wall, wall);
  }
}
