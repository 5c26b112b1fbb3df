package io.cutwatch.verify;

import io.cutwatch.history.CorruptHistoryException;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.verify.Verification.Outcome;
import io.cutwatch.watch.Condition;
import io.cutwatch.watch.ConditionParser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Rechecks detections against the stored histories, with none of the checker's code or indexes.
 *
 * <p>It confirms that a detection is a true match and is rightly described, though not that it is
 * the earliest. It reads histories from their start, so time grows with the run; memory does not.
 */
public final class Verifier {
  private final StoredRun run;

  public Verifier(StoredRun run) {
    this.run = run;
  }

  public Verification verify(WatchSpec watch, Detection detection) {
    try {
      Condition condition = ConditionParser.parse(watch.condition());
      List<StoredInterval> cut = intervals(condition, detection);
      checkWallTimes(cut, condition.withinMicros(), watch.sinceMicros());
      int clocks = new ClockCheck(run, cut).check(detection.join());
      return new Verification(
          Outcome.VERIFIED,
          "the stored histories give the same intervals, and no end precedes a start; "
              + (clocks == cut.size()
                  ? "every clock was recomputed"
                  : "recomputed " + clocks + " of " + cut.size() + " clocks, and the join of all"));
    } catch (Objection objection) {
      return objection.verification();
    } catch (CorruptHistoryException e) {
      return new Verification(Outcome.UNPROVEN, "a history cannot be read: " + e.getMessage());
    }
  }

  /**
   * One process's clock, which a detection over very many processes leaves out. It counts only the
   * causes that the stored histories show.
   *
   * @throws BadInputException if the cut has no such process, or is not in the stored histories
   */
  public Map<String, Long> clock(WatchSpec watch, Detection detection, String process) {
    try {
      List<StoredInterval> cut = intervals(ConditionParser.parse(watch.condition()), detection);
      StoredInterval start =
          cut.stream()
              .filter(interval -> interval.entry.process().equals(process))
              .findAny()
              .orElseThrow(
                  () -> new BadInputException("the cut has no process \"" + process + '"'));
      return new ClockCheck(run, cut).clockOf(start);
    } catch (Objection objection) {
      throw new BadInputException(objection.verification().reason());
    }
  }

  private List<StoredInterval> intervals(Condition condition, Detection detection) {
    List<CutEntry> entries = detection.cut();
    if (entries.isEmpty()
        || entries.stream().map(CutEntry::history).distinct().count() < entries.size()) {
      throw Objection.refuted("a cut has one interval for each of its histories");
    }
    List<Objection> objections = new ArrayList<>();
    for (List<Set<Parts.Need>> parts : Parts.readings(condition, detection, run.roster())) {
      try {
        return IntStream.range(0, entries.size())
            .mapToObj(i -> new StoredInterval(run, entries.get(i), parts.get(i)))
            .toList();
      } catch (Objection objection) {
        objections.add(objection);
      }
    }
    throw objections.isEmpty()
        ? Objection.refuted("the cut's processes are not those of the watch and its bindings")
        : objections.get(0);
  }

  private static void checkWallTimes(
      List<StoredInterval> cut, @Nullable Long withinMicros, @Nullable Long sinceMicros) {
    StoredInterval first =
        Collections.min(cut, Comparator.comparingLong(interval -> interval.endMicros));
    for (StoredInterval interval : cut) {
      String process = interval.entry.process();
      if (sinceMicros != null && interval.aliveMicros < sinceMicros) {
        throw Objection.refuted("the interval of " + process + " ends before the watch applies");
      }
      if (withinMicros != null
          && interval.startMicros != null
          && interval.startMicros - first.endMicros > withinMicros) {
        throw Objection.refuted(
            "the interval of "
                + process
                + " starts too long after the end at "
                + first.entry.process());
      }
    }
  }
}
