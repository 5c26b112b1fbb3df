package io.cutwatch.cli;

import static java.util.Objects.requireNonNull;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.DetectionPages;
import io.cutwatch.api.Reported;
import io.cutwatch.api.WatchReport;
import io.cutwatch.cli.options.Baseline;
import io.cutwatch.report.Comparison;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import io.cutwatch.watch.KnownBindings;
import io.cutwatch.watch.StableIds;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Marks one watch's detections as known or new, and finds those that a reader should see first. */
final class WatchReview {
  private static final Comparator<Reported> MOST_PRESSING_FIRST =
      Comparator.comparing((Reported each) -> each.known() != null)
          .thenComparing(each -> Boolean.FALSE.equals(each.isNew()))
          .thenComparingLong(Reported::sequence);

  private final WatchReport watch;
  private final StableIds ids;
  private final KnownBindings known;
  private final long @Nullable [] earlierIds;

  /** What a pass over all of its detections found. */
  record Findings(List<Reported> mostPressing, Comparison.OfWatch comparison) {}

  WatchReview(WatchReport watch, @Nullable Baseline baseline) {
    this.watch = watch;
    Condition condition = ConditionParser.parse(watch.condition());
    ids = new StableIds(condition);
    known = new KnownBindings(condition, watch.known());
    earlierIds = baseline == null ? null : baseline.sortedIds(watch.name());
  }

  /** The watch with its first detection that is not known, or else with its first, if any. */
  static WatchReport withMostPressing(Debugger debugger, String run, WatchReport watch) {
    return watch.showing(
        watch.knownCount() == 0
            ? debugger.detections(run, watch.name(), 0, 1)
            : new WatchReview(watch, null)
                .readAll(new DetectionPages(debugger, run, watch), any -> true, 1)
                .mostPressing());
  }

  Reported mark(Reported found) {
    String id = ids.of(found.detection());
    return found.marked(
        id, known.covers(found.detection()), earlierIds == null ? null : placeInBaseline(id) < 0);
  }

  private int placeInBaseline(String id) {
    return earlierIds == null
        ? -1
        : Arrays.binarySearch(earlierIds, HexFormat.fromHexDigitsToLong(id));
  }

  /**
   * Compares all with the baseline, if there is one, and chooses up to {@code limit} of those that
   * are wanted.
   */
  Findings readAll(DetectionPages pages, Predicate<Reported> wanted, int limit) {
    TreeSet<Reported> chosen = new TreeSet<>(MOST_PRESSING_FIRST);
    BitSet seenAgain = new BitSet();
    long repeated = 0;
    for (List<Reported> page = pages.next(); !page.isEmpty(); page = pages.next()) {
      for (Reported found : page) {
        Reported marked = mark(found);
        int place = placeInBaseline(requireNonNull(marked.id()));
        if (place >= 0) {
          seenAgain.set(place);
          repeated++;
        }
        if (wanted.test(found) && chosen.add(marked) && chosen.size() > limit) {
          chosen.pollLast();
        }
      }
      if (earlierIds == null
          && chosen.size() == limit
          && chosen.stream().allMatch(each -> each.known() == null || watch.failingCount() == 0)) {
        break; // None can come before these, and there is nothing to count.
      }
    }
    long gone = earlierIds == null ? 0 : earlierIds.length - seenAgain.cardinality();
    return new Findings(
        List.copyOf(chosen),
        new Comparison.OfWatch(watch.name(), watch.detectionCount() - repeated, repeated, gone, 0));
  }
}
