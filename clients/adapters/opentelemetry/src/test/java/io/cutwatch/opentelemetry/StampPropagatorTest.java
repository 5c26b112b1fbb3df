package io.cutwatch.opentelemetry;

import static io.cutwatch.harness.Handover.assertOrderedByStamps;
import static io.cutwatch.harness.Handover.assertOutcome;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void aResponseIsCounted() throws Exception {
    assertOutcome(StampPropagatorTest::releaseBeforeResponse, Verdict.DETECTED, 1);
  }

  @Test
  @ExpectedToFail(
      value = "no propagator is called for a response",
      withExceptions = AssertionError.class)
  void aResponseIsStamped() throws Exception {
    assertThat(Handover.verdictOf(StampPropagatorTest::releaseBeforeResponse))
        .isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void aPublishedMessageHasNoResponseToCount() throws Exception {
    assertOutcome(
        handover -> {
          try (SdkTracerProvider tracers =
              SdkTracerProvider.builder()
                  .addSpanProcessor(SimpleSpanProcessor.create(SpanExporter.composite()))
                  .build()) {
            Span span =
                tracers.get("test").spanBuilder("send").setSpanKind(SpanKind.PRODUCER).startSpan();
            new StampPropagator(requireNonNull(handover.taker()))
                .inject(Context.root().with(span), new HashMap<String, String>(), Map::put);
            handover.take();
          }
        },
        Verdict.DETECTED,
        0);
  }

  private static void releaseBeforeResponse(Handover handover) throws Exception {
    try (var service = new TracedService(handover.taker(), handover.giver(), handover::release)) {
      service.call();
      handover.take();
    }
  }
}
