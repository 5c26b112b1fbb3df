package io.cutwatch.opentelemetry;

import static io.cutwatch.harness.Handover.assertOutcome;
import static java.util.Objects.requireNonNull;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Library;
import io.opentelemetry.context.Context;
import io.opentelemetry.context.propagation.TextMapGetter;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Uses no instrumentation, so that it runs with any version of OpenTelemetry. */
class CarrierTest {
  static final TextMapGetter<Map<String, String>> GETTER =
      new TextMapGetter<>() {
        @Override
        public Iterable<String> keys(Map<String, String> carrier) {
          return carrier.keySet();
        }

        @Override
        public String get(Map<String, String> carrier, String key) {
          return carrier.get(key);
        }
      };

  @ParameterizedTest
  @CsvSource({
    "content-type, application/json, DETECTED",
    "content-type, application/grpc+proto, INCOMPLETE",
    "upgrade, WebSocket, INCOMPLETE"
  })
  void onlyARequestThatMayOpenAStreamLeavesADoubt(String field, String value, Verdict verdict)
      throws Exception {
    assertOutcome(
        handover -> {
          Map<String, String> carrier = new HashMap<>(Map.of(field, value));
          new StampPropagator(requireNonNull(handover.giver()), UnseenSignals.STAMPED)
              .inject(Context.root(), carrier, Map::put);
          handover.release();
          new StampPropagator(requireNonNull(handover.taker()))
              .extract(Context.root(), carrier, GETTER);
          handover.take();
        },
        verdict,
        0);
  }

  @Test
  void theIntendedVersionIsTested() {
    Library.assertVersionOf(TextMapGetter.class);
  }

  @ParameterizedTest
  @CsvSource({"true, NEVER_HELD, 0", "false, DETECTED, 1"})
  void aCarrierIsAcceptedOrCounted(boolean injected, Verdict verdict, long unstamped)
      throws Exception {
    assertOutcome(
        handover -> {
          Map<String, String> carrier = new HashMap<>();
          handover.release();
          if (injected) {
            new StampPropagator(requireNonNull(handover.giver()))
                .inject(Context.root(), carrier, Map::put);
          }
          new StampPropagator(requireNonNull(handover.taker()))
              .extract(Context.root(), carrier, GETTER);
          handover.take();
        },
        verdict,
        unstamped);
  }
}
