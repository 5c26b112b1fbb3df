package io.cutwatch.opentelemetry;

import static io.cutwatch.harness.Handover.assertOrderedByStamps;
import static io.cutwatch.harness.Handover.assertOutcome;

import io.cutwatch.api.Verdict;
import org.junit.jupiter.api.Test;

class StampPropagatorTest {
  @Test
  void aRequestIsStamped() throws Exception {
    assertOrderedByStamps(
        handover -> {
          try (var service =
              new TracedService(handover.giver(), handover.taker(), handover::take)) {
            handover.release();
            service.call();
          }
        });
  }

  @Test
  void aRequestWithNoStampIsCounted() throws Exception {
    assertOutcome(
        handover -> {
          try (var service = new TracedService(null, handover.taker(), handover::take)) {
            handover.release();
            service.call();
          }
        },
        Verdict.DETECTED,
        1);
  }

  /** The documented limit. If this fails, OpenTelemetry has begun to propagate with responses. */
  @Test
  void aResponseIsNeitherStampedNorCounted() throws Exception {
    assertOutcome(
        handover -> {
          try (var service =
              new TracedService(handover.taker(), handover.giver(), handover::release)) {
            service.call();
            handover.take();
          }
        },
        Verdict.DETECTED,
        0);
  }
}
