package io.cutwatch.verify;

import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.verify.Verification.Outcome;
import java.util.Set;

/** What may be said of a detection when the starts of its histories have been trimmed. */
final class Trimmed {
  private final StoredRun run;

  Trimmed(StoredRun run) {
    this.run = run;
  }

  /** Objects if an interval, as the detection gives it, is all in trimmed history. */
  void requireKept(Detection detection) {
    for (CutEntry entry : detection.cut()) {
      if (!run.preludes().isEmpty() && run.length(HistoryIds.parse(entry.history())) == 0) {
        throw Objection.unproven(
            "the history of "
                + entry.process()
                + " has been trimmed, and forgotten since it ended");
      }
      if (entry.until() <= eventsOf(entry)) {
        throw Objection.unproven(
            "the history of %s is kept only after event %d, which is later than its interval"
                .formatted(entry.process(), eventsOf(entry)));
      }
    }
  }

  /** A prelude has too little of an interval's start to refute it, and no numbers to confirm. */
  Verification qualify(Detection detection, Verification found) {
    if (run.preludes().isEmpty()) {
      return found;
    }
    boolean startTrimmed = detection.cut().stream().anyMatch(e -> e.from() <= eventsOf(e));
    return switch (found.outcome()) {
      case VERIFIED ->
          new Verification(
              Outcome.VERIFIED,
              found.reason()
                  + "; earlier history has been trimmed, so the intervals' numbers, and clock entries that old, were not rechecked");
      case REFUTED ->
          startTrimmed
              ? new Verification(Outcome.UNPROVEN, "the start of an interval has been trimmed")
              : found;
      case UNPROVEN ->
          new Verification(Outcome.UNPROVEN, found.reason() + "; earlier history has been trimmed");
    };
  }

  Set<Long> histories() {
    return run.preludes().keySet();
  }

  private long eventsOf(CutEntry entry) {
    return run.trimmedEvents(HistoryIds.parse(entry.history()));
  }
}
