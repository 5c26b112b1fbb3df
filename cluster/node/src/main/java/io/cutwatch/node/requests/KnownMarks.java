package io.cutwatch.node.requests;

import io.cutwatch.api.Headline;
import io.cutwatch.api.Reported;
import io.cutwatch.ledger.RecordedDetection;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Detection;
import io.cutwatch.watch.KnownBindings;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Tells which of a run's detections their watches list as known. */
public final class KnownMarks {
  private final Run run;
  private final Map<Long, Predicate<Detection>> byArming = new HashMap<>();

  public KnownMarks(Run run) {
    this.run = run;
  }

  public Headline headline(RecordedDetection found) {
    return Headline.of(new Reported(found.sequence(), found.detection()).knownIf(covers(found)));
  }

  boolean covers(RecordedDetection found) {
    return byArming.computeIfAbsent(found.watchId(), this::testOf).test(found.detection());
  }

  private Predicate<Detection> testOf(long arming) {
    return run.watchOfArming(arming)
        .map(watch -> KnownBindings.of(watch.spec()))
        .orElse(any -> false);
  }
}
