package io.cutwatch.cli;

import io.cutwatch.api.Debugger;
import io.cutwatch.api.Prelude;
import io.cutwatch.api.Recheck;
import io.cutwatch.api.Reported;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.report.Units;
import io.cutwatch.verify.StoredRun;
import io.cutwatch.verify.Verification;
import io.cutwatch.verify.Verifier;
import io.cutwatch.watch.Names;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;

/** The stored histories of a run, to derive the proofs of detections that were fetched before. */
final class Proofs {
  private static final Verification REMOVED =
      new Verification(Verification.Outcome.UNPROVEN, "its watch has been removed");

  private static final int MAX_TRIES = 5;

  private final Debugger debugger;
  private final String run;
  private final Map<String, String> conditions = new HashMap<>();
  private final Map<String, Long> firstSequences = new HashMap<>();

  private final Map<Long, Recheck> rechecks = new HashMap<>();
  private long rechecksThrough;

  Proofs(Debugger debugger, String run) {
    this.debugger = debugger;
    this.run = run;
    debugger.watches(run).forEach(watch -> conditions.put(watch.name(), watch.condition()));
  }

  static Reported detection(Debugger debugger, String run, long number) {
    List<Reported> found = number < 1 ? List.of() : debugger.detections(run, null, number - 1, 1);
    if (found.isEmpty() || found.get(0).sequence() != number) {
      throw new BadInputException("run " + Names.excerpt(run) + " has no detection " + number);
    }
    return found.get(0);
  }

  /** Gives the results in the same order. */
  List<Verification> verify(List<Reported> detections) {
    List<Verifier.Claim> claims =
        detections.stream()
            .filter(this::hasWatch)
            .map(found -> new Verifier.Claim(watchOf(found), found.detection()))
            .toList();
    Iterator<Verification> results =
        claims.isEmpty()
            ? Collections.emptyIterator()
            : derive(verifier -> verifier.verify(claims)).iterator();
    return detections.stream()
        .map(found -> orKept(found, hasWatch(found) ? results.next() : REMOVED))
        .toList();
  }

  /**
   * For want of history, what a node found before it trimmed that. Call it in order of sequence.
   */
  private Verification orKept(Reported found, Verification now) {
    if (now.outcome() != Verification.Outcome.UNPROVEN) {
      return now;
    }
    if (found.sequence() > rechecksThrough) {
      rechecks.clear();
      debugger
          .rechecks(run, found.sequence() - 1)
          .forEach(each -> rechecks.put(each.sequence(), each));
      rechecksThrough = rechecks.isEmpty() ? Long.MAX_VALUE : Collections.max(rechecks.keySet());
    }
    Recheck kept = rechecks.get(found.sequence());
    return kept == null
        ? now
        : new Verification(
            Verification.Outcome.valueOf(kept.outcome().toUpperCase(Locale.ROOT)),
            "rechecked by a node at "
                + Units.time(kept.micros())
                + ", before its history was trimmed: "
                + kept.reason());
  }

  /** False if its watch was removed, even if another now has that name. */
  private boolean hasWatch(Reported found) {
    String watch = found.detection().watch();
    return conditions.containsKey(watch)
        && found.sequence() >= firstSequences.computeIfAbsent(watch, this::firstSequence);
  }

  private long firstSequence(String watch) {
    List<Reported> first = debugger.detections(run, watch, 0, 1);
    return first.isEmpty() ? Long.MAX_VALUE : first.get(0).sequence();
  }

  Map<String, Long> clock(Reported found, String process) {
    return derive(verifier -> verifier.clock(watchOf(found), found.detection(), process));
  }

  /** Starts again if a trim takes away what it is reading. */
  private <T> T derive(Function<Verifier, T> work) {
    for (int tries = 1; ; tries++) {
      StoredRun stored = StoredRun.of(debugger, run);
      try {
        return work.apply(new Verifier(stored));
      } catch (BadInputException e) {
        if (tries == MAX_TRIES
            || trimmedBytes(debugger.preludes(run)) == trimmedBytes(stored.preludes().values())) {
          throw e;
        }
      }
    }
  }

  private static long trimmedBytes(Collection<Prelude> preludes) {
    return preludes.stream().mapToLong(Prelude::trimmedBytes).sum();
  }

  /** Without its {@code since}, which a re-arm may have moved past this detection. */
  private WatchSpec watchOf(Reported found) {
    String watch = found.detection().watch();
    String condition = conditions.get(watch);
    if (condition == null || !hasWatch(found)) {
      throw new BadInputException("watch " + Names.excerpt(watch) + " was removed");
    }
    return new WatchSpec(watch, condition, null);
  }
}
