package io.cutwatch.load.soak;

import io.cutwatch.api.Report;
import io.cutwatch.api.Reported;
import io.cutwatch.api.Verdict;
import io.cutwatch.api.WatchReport;
import io.cutwatch.load.tidewater.Mark;
import io.cutwatch.load.tidewater.Plants;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;

/**
 * Holds one run's detections and verdicts to the generator's record. Thread-safe.
 *
 * <p>The subscriber waits for its lock, and that wait would count as the debugger's delay. So
 * nothing that is called while the service runs may look up every plant.
 */
final class Scorecard {
  private static final int MAX_PROBLEMS = 10;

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
    long wrongVerdicts = 0;
    for (String watch : watches) {
      boolean held = setMicros.keySet().stream().anyMatch(match -> match.watch().equals(watch));
      wrongVerdicts += checkVerdict(watch, held ? Verdict.DETECTED : Verdict.NEVER_HELD, report);
    }
    for (Match match : reportedMicros.keySet()) {
      if (!setMicros.containsKey(match)) {
        falseAlarms += mistake(() -> "never planted: " + match);
      }
    }
    long neverFound = 0;
    long foundLate = 0;
    for (Match match : setMicros.keySet()) {
      if (!reportedMicros.containsKey(match)) {
        neverFound += mistake(() -> "missed: " + match);
      } else if (notFoundLive.contains(match)) {
        foundLate += mistake(() -> "found only after the service had stopped: " + match);
      }
    }
    return new Answers(
        setMicros.size(),
        neverFound + foundLate,
        foundLate,
        falseAlarms,
        wrongVerdicts,
        retracted.size(),
        List.copyOf(problems));
  }

  private int checkVerdict(String watch, Verdict right, Report report) {
    for (WatchReport got : report.watches()) {
      if (got.name().equals(watch)) {
        return got.verdict() == right && got.gaps().isEmpty()
            ? 0
            : mistake(
                () ->
                    "%s should end %s with no gap, but is %s with %s"
                        .formatted(
                            watch, right, got.verdict(), got.gaps().stream().limit(2).toList()));
      }
    }
    return mistake(() -> watch + " is not in the report");
  }

  /** Returns 1, for the caller's count. */
  private int mistake(Supplier<String> words) {
    if (problems.size() < MAX_PROBLEMS) {
      problems.add(words.get());
    }
    return 1;
  }
}
