package io.cutwatch.load.soak;

import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Plants;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds one run's detections and verdicts to the generator's record. Thread-safe.
 *
 * <p>The subscriber waits for its lock, and that wait would count as the debugger's delay. So
 * nothing that is called while the service runs may look up every plant.
 */
final class Scorecard {
  private static final int MAX_PROBLEMS = 10;

  /** A plant is timed by its last start on this machine's clock, and a gap on another's. */
  private static final long GAP_MARGIN_MICROS = 1_000_000;

  private final Plants plants;
  private final List<String> latecomers = new ArrayList<>();
  private final Map<Long, List<Mark>> halfMade = new HashMap<>();
  private final Map<Match, Long> setMicros = new HashMap<>();
  private final Map<Match, Match> planted = new HashMap<>();
  private final Map<Match, Detection> earlyBounds = new HashMap<>();
  private final Map<Match, Long> reportedMicros = new HashMap<>();
  private final Set<Match> unreported = new HashSet<>();
  private final List<Delay> delays = new ArrayList<>();
  private final Map<Long, Match> bySequence = new HashMap<>();
  private final Set<Long> retracted = new HashSet<>();
  private final Set<Match> notFoundLive = new HashSet<>();
  private final List<String> problems = new ArrayList<>();
  private long falseAlarms;

  Scorecard(Plants plants) {
    this.plants = plants;
  }

  synchronized void record(List<Mark> marks) {
    for (Mark mark : marks) {
      if (mark.subject() == Mark.STARTED) {
        latecomers.add(mark.process());
        continue;
      }
      List<Mark> all = halfMade.computeIfAbsent(mark.subject(), key -> new ArrayList<>());
      all.add(mark);
      if (all.size() == plants.marksPerPlant(mark)) {
        halfMade.remove(mark.subject());
        plants.matches(all).forEach(this::expect);
      }
    }
  }

  private void expect(Plants.Plant plant) {
    Match match = Match.of(plant);
    setMicros.put(match, plant.marks().stream().mapToLong(Mark::micros).max().orElseThrow());
    unreported.add(match);
    planted.put(match.unnumbered(), match);
    timeIfReported(match);
    Detection early = earlyBounds.remove(match.unnumbered());
    if (early != null && match.isBoundedBy(early) && !match.equals(Match.of(early))) {
      reportedMicros.put(match, reportedMicros.remove(Match.of(early)));
      timeIfReported(match);
    }
  }

  /** A report may come before the record of its plant, or after. */
  private void timeIfReported(Match match) {
    Long set = setMicros.get(match);
    Long reported = reportedMicros.get(match);
    if (set != null && reported != null) {
      unreported.remove(match);
      delays.add(new Delay(set, reported));
    }
  }

  /** The processes that started while the service ran. */
  synchronized List<String> latecomers() {
    return List.copyOf(latecomers);
  }

  /** A detection has reached the subscriber. */
  synchronized void reported(Reported reported, long micros) {
    Detection detection = reported.detection();
    bySequence.put(reported.sequence(), Match.of(detection));
    Match match = withTrueNumbers(detection);
    if (!Match.isProved(detection) || detection.cut().size() != match.intervals().size()) {
      falseAlarms += mistake(() -> "no valid proof: " + detection);
    } else if (reportedMicros.putIfAbsent(match, micros) != null) {
      falseAlarms += mistake(() -> "reported twice: " + match);
    } else {
      timeIfReported(match);
    }
  }

  /** Under a retention, the numbers of a key that has rested may be marked as lower bounds. */
  private Match withTrueNumbers(Detection detection) {
    Match claimed = Match.of(detection);
    Match plant = planted.get(claimed.unnumbered());
    if (plant == null && detection.cut().stream().anyMatch(CutEntry::intervalIsBound)) {
      earlyBounds.put(claimed.unnumbered(), detection);
    }
    return plant != null && plant.isBoundedBy(detection) ? plant : claimed;
  }

  /** Whether no plant is half made, and each has been reported. */
  synchronized boolean caughtUp() {
    return unreported.isEmpty() && halfMade.isEmpty();
  }

  synchronized int unreported() {
    return unreported.size();
  }

  /** The service is about to stop, so what is still unreported was not found live. */
  synchronized void endLive() {
    notFoundLive.addAll(unreported);
  }

  /** Compares all the detections that one node ends up with to those that the subscriber got. */
  synchronized void compareWithFinal(Collection<Reported> kept) {
    Map<Long, Match> keptBySequence = new HashMap<>();
    kept.forEach(one -> keptBySequence.put(one.sequence(), Match.of(one.detection())));
    bySequence.forEach(
        (sequence, match) -> {
          if (!match.equals(keptBySequence.remove(sequence)) && retracted.add(sequence)) {
            mistake(() -> "retracted: " + match);
          }
        });
    for (Match match : keptBySequence.values()) {
      falseAlarms += mistake(() -> "kept, but never sent to the subscriber: " + match);
    }
  }

  synchronized List<Delay> delays() {
    return List.copyOf(delays);
  }

  /** Call it once, when the record is complete and the report is final. */
  synchronized Answers finish(Collection<String> watches, Report report) {
    Map<String, WatchReport> got = new HashMap<>();
    report.watches().forEach(watch -> got.put(watch.name(), watch));
    for (Match match : reportedMicros.keySet()) {
      if (!setMicros.containsKey(match)) {
        falseAlarms += mistake(() -> "never planted: " + match);
      }
    }
    // Only the first few are put in words, so those that the report owns up to come last.
    List<Supplier<String>> verdictsWithGaps = new ArrayList<>();
    long falseVerdicts = 0;
    for (String watch : watches) {
      falseVerdicts += checkVerdict(watch, got.get(watch), verdictsWithGaps);
    }
    List<Supplier<String>> inGaps = new ArrayList<>();
    List<Supplier<String>> late = new ArrayList<>();
    long unexplained = 0;
    for (Match match : setMicros.keySet()) {
      if (!reportedMicros.containsKey(match)) {
        Gap gap = gapOver(match, got.get(match.watch()));
        if (gap == null) {
          unexplained += mistake(() -> "missed, and in no gap: " + match);
        } else {
          inGaps.add(() -> "missed: " + match + ", which lies in " + gap);
        }
      } else if (notFoundLive.contains(match)) {
        late.add(() -> "found only after the service had stopped: " + match);
      }
    }
    Stream.of(verdictsWithGaps, inGaps, late).flatMap(List::stream).forEach(this::mistake);
    return new Answers(
        setMicros.size(),
        unexplained + inGaps.size() + late.size(),
        late.size(),
        inGaps.size(),
        falseAlarms,
        falseVerdicts + verdictsWithGaps.size(),
        verdictsWithGaps.size(),
        retracted.size(),
        List.copyOf(problems));
  }

  /** Returns 1 if the verdict is false. One that only falls short by its gaps goes on the list. */
  private int checkVerdict(
      String watch, @Nullable WatchReport got, List<Supplier<String>> withGaps) {
    if (got == null) {
      return mistake(() -> watch + " is not in the report");
    }
    boolean held = setMicros.keySet().stream().anyMatch(match -> match.watch().equals(watch));
    Verdict right = held ? Verdict.DETECTED : Verdict.NEVER_HELD;
    Supplier<String> words =
        () ->
            "%s should end %s with no gap, but is %s with %s"
                .formatted(watch, right, got.verdict(), got.gaps().stream().limit(2).toList());
    if (got.gaps().isEmpty()) {
      return got.verdict() == right ? 0 : mistake(words);
    }
    if (got.verdict() != right && got.verdict() != Verdict.INCOMPLETE) {
      return mistake(words);
    }
    withGaps.add(words);
    return 0;
  }

  /** A gap of the whole run or of one of the plant's processes, at the plant's time. */
  private @Nullable Gap gapOver(Match plant, @Nullable WatchReport watch) {
    long micros = Objects.requireNonNull(setMicros.get(plant));
    return Stream.ofNullable(watch)
        .flatMap(each -> each.gaps().stream())
        .filter(
            gap ->
                gap.process().equals(Gap.WHOLE_RUN) || plant.intervals().containsKey(gap.process()))
        .filter(gap -> gap.fromMicros() == null || gap.fromMicros() <= micros + GAP_MARGIN_MICROS)
        .filter(gap -> gap.toMicros() == null || gap.toMicros() >= micros - GAP_MARGIN_MICROS)
        .findFirst()
        .orElse(null);
  }

  /** Returns 1, for the caller's count. */
  private int mistake(Supplier<String> words) {
    if (problems.size() < MAX_PROBLEMS) {
      problems.add(words.get());
    }
    return 1;
  }
}
