package io.cutwatch.opentelemetry;

import static io.cutwatch.harness.Handover.assertOrderedByStamps;
import static io.cutwatch.harness.Handover.assertOutcome;
import static java.util.Objects.requireNonNull;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanKind;
import io.opentelemetry.context.Context;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import io.opentelemetry.sdk.trace.export.SpanExporter;
import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
  void anOrderThatRestsOnAResponseIsAGap() throws Exception {
    assertOutcome(StampPropagatorTest::releaseBeforeResponse, Verdict.INCOMPLETE, 0);
  }

  @Test
  void anOverlapInRealTimeIsDetectedAfterAResponse() throws Exception {
    assertOutcome(
        handover -> {
          try (var service = new TracedService(handover.taker(), handover.giver(), () -> {})) {
            service.call();
            handover.take();
            handover.release();
          }
        },
        Verdict.DETECTED,
        0);
  }

  /** The response may have come at any time, so the doubt is passed on with the next request. */
  @ParameterizedTest
  @CsvSource({"DOUBTED, INCOMPLETE", "STAMPED, DETECTED"})
  void aLaterMessagePassesTheDoubtOn(UnseenSignals unseen, Verdict verdict) throws Exception {
    assertOutcome(
        handover -> {
          var between = new StampPropagator(handover.bystander(), unseen);
          Map<String, String> carrier = new HashMap<>();
          between.inject(Context.root(), carrier, Map::put);
          handover.release();
          between.inject(Context.root(), carrier, Map::put);
          new StampPropagator(requireNonNull(handover.taker()))
              .extract(Context.root(), carrier, CarrierTest.GETTER);
          handover.take();
        },
        verdict,
        0);
  }

  @Test
  void anOrderThatMayRestOnAStreamsLaterMessageIsAGap() throws Exception {
    assertOutcome(
        handover -> {
          try (var service = new TracedService(handover.giver(), handover.taker(), () -> {})) {
            service.call();
            handover.release();
            handover.take();
          }
        },
        Verdict.INCOMPLETE,
        0);
  }

  @Test
  void aPublishedMessageHasNoResponseToDoubt() throws Exception {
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
            handover.release();
            handover.take();
          }
        },
        Verdict.DETECTED,
        0);
  }

  /** A commit, or the rest of a request, follows the stamp and reaches the receiver unseen. */
  @ParameterizedTest
  @CsvSource({"DOUBTED, INCOMPLETE", "STAMPED, DETECTED"})
  void anOrderThatMayRestOnACommitIsAGap(UnseenSignals unseen, Verdict verdict) throws Exception {
    assertOutcome(
        handover -> {
          Map<String, String> carrier = new HashMap<>();
          new StampPropagator(requireNonNull(handover.giver()), unseen)
              .inject(Context.root(), carrier, Map::put);
          handover.release();
          new StampPropagator(requireNonNull(handover.taker()), unseen)
              .extract(Context.root(), carrier, CarrierTest.GETTER);
          handover.take();
        },
        verdict,
        0);
  }

  /** No propagator is called for such a record, so the library's presence is all that shows. */
  @ParameterizedTest
  @CsvSource({"DOUBTED, INCOMPLETE", "STAMPED, DETECTED"})
  void withTheKafkaLibraryARecordMayHaveBeenReadByIndex(
      UnseenSignals unseen, Verdict verdict, @TempDir Path classes) throws Exception {
    Path library = classes.resolve("io/opentelemetry/instrumentation/kafkaclients/v2_6");
    Files.createFile(Files.createDirectories(library).resolve("KafkaTelemetry.class"));
    Thread thread = Thread.currentThread();
    ClassLoader usual = thread.getContextClassLoader();
    try (var withLibrary = new URLClassLoader(new URL[] {classes.toUri().toURL()}, usual)) {
      thread.setContextClassLoader(withLibrary);
      assertOutcome(
          handover -> {
            new StampPropagator(requireNonNull(handover.taker()), unseen);
            handover.release();
            handover.take();
          },
          verdict,
          0);
    } finally {
      thread.setContextClassLoader(usual);
    }
  }

  private static void releaseBeforeResponse(Handover handover) throws Exception {
    try (var service = new TracedService(handover.taker(), handover.giver(), handover::release)) {
      service.call();
      handover.take();
    }
  }
}
