package io.cutwatch.node.retention;

import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.ledger.Run;
import io.cutwatch.ledger.RunWatch;
import java.util.ArrayList;
import java.util.List;

/** Chooses the detections of which a trim keeps evidence. */
final class EvidenceBudget {
  /** Past this, a run keeps evidence only of each watch's first detection. */
  static final long RUN_BYTES = 256L << 20;

  /** A trim keeps one for each second of the retention, within these limits. */
  static final int LEAST_PER_TRIM = 100;

  private static final int MOST_PER_TRIM = 5_000;

  /** If a trim's work grew with its lateness, each slow trim would make the next one slower. */
  static final int MOST_BUDGETS_WHEN_LATE = 4;

  /** A watch with so many before, and over so many in one trim, is in a flood. */
  static final int FLOOD_AFTER = 1_000;

  static final int FLOOD_PER_TRIM = 16;

  /** A detection, and how many its watch had before. */
  record Choice(RunWatch watch, long earlier, RecordedDetection detection) {
    long sequence() {
      return detection.sequence();
    }
  }

  /** Those of a watch's detections that the trim affects, by their places among its own. */
  private record Stretch(RunWatch watch, long from, long to) {}

  private EvidenceBudget() {}

  /**
   * Takes one from each watch in turn, the earliest first, and at least one from each.
   *
   * @param bases how many the trim passes
   * @param putOff how many of those were left to it on purpose. Each brings its budget
   */
  static List<Choice> choose(
      LedgerView ledger,
      Run run,
      long retainMillis,
      int bases,
      int putOff,
      long afterSequence,
      long lastSequence) {
    int budgets = Math.min(bases, putOff + MOST_BUDGETS_WHEN_LATE);
    long allowed =
        budgets * Math.max(LEAST_PER_TRIM, Math.min(MOST_PER_TRIM, retainMillis / 1_000));
    List<Stretch> left = new ArrayList<>();
    for (RunWatch watch : run.watches()) {
      long from = ledger.detectionsUpTo(run.name(), watch, afterSequence);
      long to = ledger.detectionsUpTo(run.name(), watch, lastSequence);
      left.add(
          new Stretch(
              watch,
              from,
              to - from > (long) bases * FLOOD_PER_TRIM ? Math.min(to, FLOOD_AFTER) : to));
    }
    List<Choice> chosen = new ArrayList<>();
    for (int round = 0; !left.isEmpty() && chosen.size() < allowed; round++) {
      int taken = round;
      left.removeIf(stretch -> stretch.from + taken >= stretch.to);
      left.stream()
          .limit(round == 0 ? left.size() : allowed - chosen.size())
          .forEach(
              stretch -> {
                long earlier = stretch.from + taken;
                chosen.add(
                    new Choice(
                        stretch.watch,
                        earlier,
                        ledger.detections(run.name(), stretch.watch.name(), earlier, 1).get(0)));
              });
    }
    return chosen;
  }

  static boolean allows(Choice choice, long usedBytes) {
    return choice.earlier == 0 || usedBytes < RUN_BYTES;
  }
}
