package io.cutwatch.verify;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WallOverlap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Rechecks detections against the stored histories, with none of the checker's code or indexes.
 *
 * <p>It confirms that a detection is a true match and is rightly described, though not that it is
 * the earliest. A call reads the histories twice, however many detections it is given: once for the
 * intervals, and once for the clocks.
 */
public final class Verifier {
  /** A detection, and the watch that it is said to match. */
  public record Claim(WatchSpec watch, Detection detection) {}

  private final StoredRun run;

  private final long maxHeapBytes;

  public Verifier(StoredRun run) {
    this(run, Long.MAX_VALUE);
  }

  /** One that leaves unproven what would take much more heap than this. */
  public Verifier(StoredRun run, long maxHeapBytes) {
    this.run = run;
    this.maxHeapBytes = maxHeapBytes;
  }

  public Verification verify(WatchSpec watch, Detection detection) {
    return verify(List.of(new Claim(watch, detection))).get(0);
  }

  /** Gives the results in the order of the claims. */
  public List<Verification> verify(List<Claim> claims) {
    List<List<StagedVerification>> hearings = open(claims);
    LongFunction<Moments> histories = histories();
    hearings.stream()
        .flatMap(List::stream)
        .flatMap(hearing -> hearing.steps(histories).stream())
        .sorted(Comparator.comparingLong(ClockCheck.Step::time))
        .forEachOrdered(step -> step.check().run());
    return hearings.stream().map(Verifier::worstOf).toList();
  }

  private static Verification worstOf(List<StagedVerification> stages) {
    List<Verification> results = stages.stream().map(StagedVerification::result).toList();
    return Stream.of(Verification.Outcome.REFUTED, Verification.Outcome.UNPROVEN)
        .flatMap(bad -> results.stream().filter(result -> result.outcome() == bad))
        .findFirst()
        .orElse(results.get(0));
  }

  /**
   * One process's clock, which a detection over very many processes leaves out. It counts only the
   * causes that the stored histories show.
   *
   * @throws BadInputException if the cut has no such process, or is not in the stored histories
   */
  public Map<String, Long> clock(WatchSpec watch, Detection detection, String process) {
    try {
      List<StoredInterval> cut = open(List.of(new Claim(watch, detection))).get(0).get(0).cut();
      StoredInterval start =
          cut.stream()
              .filter(interval -> interval.entry.process().equals(process))
              .findAny()
              .orElseThrow(
                  () -> new BadInputException("the cut has no process \"" + process + '"'));
      return new ClockCheck(histories(), run.preludes().keySet(), cut).clockOf(start);
    } catch (Objection objection) {
      throw new BadInputException(objection.verification().reason());
    }
  }

  /** Whether more of its histories may show if its intervals overlapped on the wall clock. */
  public static boolean isUnsettled(Detection detection) {
    return detection.overlappedOnWallClock() == null && WallOverlap.maySettle(detection.cut());
  }

  /**
   * The same detections, of which those that are {@link #isUnsettled unsettled} have the ends and
   * the wall-clock verdict that the stored histories give. One that cannot be read stays as it is.
   */
  public List<Detection> settle(WatchSpec watch, List<Detection> detections) {
    Condition condition = ConditionParser.parse(watch.condition());
    Map<Integer, StagedVerification> hearings = new HashMap<>();
    List<StoredInterval> wanted = new ArrayList<>();
    for (int i = 0; i < detections.size(); i++) {
      Detection detection = detections.get(i);
      if (isUnsettled(detection)) {
        StagedVerification hearing = new StagedVerification(watch, condition, detection, run);
        List<CutEntry> entries = WallOverlap.mayBeUnsettled(detection.cut(), run.clocks());
        hearing.intervals().stream()
            .filter(s -> entries.contains(s.entry) || s.seesGaugesDie)
            .forEach(wanted::add);
        hearings.put(i, hearing);
      }
    }
    read(wanted.stream());
    LongFunction<Moments> histories = histories();
    List<Detection> settled = new ArrayList<>(detections);
    hearings.forEach((i, hearing) -> settled.set(i, hearing.settled(histories, run.clocks())));
    return settled;
  }

  /** Opens a verification for each claim, and reads the intervals that they name. */
  private List<List<StagedVerification>> open(List<Claim> claims) {
    Map<String, Condition> conditions = new HashMap<>();
    List<List<StagedVerification>> hearings = new ArrayList<>();
    for (Claim claim : claims) {
      Condition condition =
          conditions.computeIfAbsent(claim.watch.condition(), ConditionParser::parse);
      hearings.add(StagedVerification.of(claim.watch, condition, claim.detection, run));
    }
    read(hearings.stream().flatMap(List::stream).flatMap(hearing -> hearing.intervals().stream()));
    return hearings;
  }

  private void read(Stream<StoredInterval> wanted) {
    wanted
        .collect(Collectors.groupingBy(interval -> interval.history))
        .forEach(
            (id, intervals) -> new IntervalReader(new HistoryBytes(run, id), intervals).read());
  }

  private LongFunction<Moments> histories() {
    return new OpenHistories(run, maxHeapBytes);
  }
}
