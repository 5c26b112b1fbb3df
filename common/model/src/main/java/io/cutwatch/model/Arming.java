package io.cutwatch.model;

import org.jspecify.annotations.Nullable;

/**
 * A watch from its adding or re-arming to the next re-arming. An arming that has ended is still
 * checked, since the history of its time may arrive late.
 *
 * @param id the ledger's, unique within the run
 * @param untilMicros when it ended, or null for a watch's current arming. No interval of its
 *     matches starts later
 */
public record Arming(long id, WatchSpec spec, @Nullable Long untilMicros) {
  /** A space that no name has, since names are in Unicode NFC. */
  private static final char EN_QUAD = '\u2000';

  /** What is expected of a watch changes nothing that a checker finds, so it is left out. */
  public Arming {
    spec = spec.expecting(null, null);
  }

  /** Unique among a run's armings. For a watch's current one, it is the watch's name. */
  public String key() {
    return untilMicros == null
        ? spec.name()
        : spec.name() + EN_QUAD + "(earlier arming " + id + ")";
  }

  /** False if the detection shows an interval that started after the arming's end. */
  public boolean admits(Detection found) {
    return found.cut().stream()
        .map(CutEntry::startMicros)
        .noneMatch(start -> start != null && endedBefore(start, Clocks.EXACT));
  }

  /** Whether it had surely ended by this time on some host's clock. */
  public boolean endedBefore(long wallMicros, Clocks clocks) {
    return untilMicros != null && clocks.latest(untilMicros, 0, Clocks.Distance.APART) < wallMicros;
  }
}
