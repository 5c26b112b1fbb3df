package io.cutwatch.http;

import static io.cutwatch.harness.Handover.assertOutcome;
import static java.net.http.HttpResponse.BodySubscribers.buffering;
import static java.net.http.HttpResponse.BodySubscribers.mapping;
import static java.net.http.HttpResponse.BodySubscribers.ofInputStream;
import static java.net.http.HttpResponse.BodySubscribers.ofLines;
import static java.net.http.HttpResponse.BodySubscribers.ofString;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import com.sun.net.httpserver.HttpHandler;
import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.http.HttpResponse.BodySubscriber;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The server lets go between its headers and its body, which clients read in many ways. */
@Timeout(60)
class BodyReadersTest {
  private static final String YOURS = "yours";

  /** Ample for the JDK to fetch ahead. If it has not, a test only proves less. */
  private static final long FETCH_MS = 200;

  private record Reader<T>(Supplier<BodySubscriber<T>> subscriber, ThrowingConsumer<T> read) {}

  static Stream<Named<Reader<?>>> lazyReaders() {
    return Stream.of(
        reader("a stream", () -> ofInputStream(), in -> isYours(text(in))),
        reader("a skipped stream", () -> ofInputStream(), in -> in.skipNBytes(YOURS.length())),
        reader("a buffered stream", () -> buffering(ofInputStream(), 64), in -> isYours(text(in))),
        reader("a skipped buffer", () -> buffering(ofInputStream(), 2), in -> in.skipNBytes(3)),
        reader("lines", () -> ofLines(UTF_8), lines -> assertThat(lines).containsExactly(YOURS)),
        reader(
            "a supplier",
            () -> mapping(ofInputStream(), in -> (Supplier<String>) () -> text(in)),
            supplier -> isYours(supplier.get())));
  }

  static Stream<Named<Reader<?>>> otherReaders() {
    return Stream.of(
        reader("a mapped string", () -> mapping(ofString(UTF_8), String::trim), s -> isYours(s)),
        reader(
            "a mapper that reads", () -> mapping(ofInputStream(), in -> text(in)), s -> isYours(s)),
        reader("a buffered string", () -> buffering(ofString(UTF_8), 64), s -> isYours(s)),
        reader(
            "buffered lines",
            () -> buffering(ofLines(UTF_8), 64),
            lines -> assertThat(lines).containsExactly(YOURS)));
  }

  @ParameterizedTest
  @MethodSource({"lazyReaders", "otherReaders"})
  void aBodyThatWasReadIsAccepted(Reader<?> reader) throws Exception {
    assertOutcome(reading(reader, YOURS, YOURS.length()), Verdict.NEVER_HELD, 0);
  }

  @ParameterizedTest
  @MethodSource({"lazyReaders", "otherReaders"})
  void soIsOneThatCameAfterItsHeaders(Reader<?> reader) throws Exception {
    assertOutcome(reading(reader, YOURS, 0), Verdict.NEVER_HELD, 0);
  }

  @ParameterizedTest
  @MethodSource("lazyReaders")
  <T> void anOverlapBeforeTheBodyLeavesIsDetected(Reader<T> reader) throws Exception {
    Handover.Program program =
        handover -> {
          HttpHandler handler =
              exchange -> {
                try (exchange) {
                  exchange.sendResponseHeaders(200, 0);
                  exchange.getResponseBody().flush();
                  handover.awaitTaken();
                  handover.release();
                  exchange.getResponseBody().write(YOURS.getBytes(UTF_8));
                }
              };
          try (Site site = Site.jdk(handover.giver(), handler)) {
            T received =
                Site.client(handover.taker())
                    .send(site.request(), h -> reader.subscriber().get())
                    .body();
            handover.take();
            assertDoesNotThrow(() -> reader.read().accept(received));
          }
        };
    assertOutcome(program, Verdict.DETECTED, 0);
  }

  @Test
  void theEndOfAnEmptyStreamIsAccepted() throws Exception {
    Reader<InputStream> reader =
        new Reader<>(() -> ofInputStream(), in -> assertThat(in.read()).isEqualTo(-1));
    assertOutcome(reading(reader, "", 0), Verdict.NEVER_HELD, 0);
  }

  @Test
  void aLongStreamArrivesWhole() throws Exception {
    String body = YOURS.repeat(1 << 20);
    Reader<InputStream> reader =
        new Reader<>(() -> ofInputStream(), in -> assertThat(text(in).equals(body)).isTrue());
    assertOutcome(reading(reader, body, body.length()), Verdict.NEVER_HELD, 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", YOURS})
  void aStreamThatWasCutShortStillFails(String sent) throws Exception {
    Handover.Program program =
        handover -> {
          HttpHandler handler =
              exchange -> {
                exchange.sendResponseHeaders(200, 100);
                handover.release();
                exchange.getResponseBody().write(sent.getBytes(UTF_8));
                exchange.getResponseBody().flush();
              };
          InputStream body;
          try (Site site = Site.jdkWithNoTimer(handover.giver(), handler)) {
            body = Site.client(handover.taker()).send(site.request(), h -> ofInputStream()).body();
          }
          Thread.sleep(FETCH_MS);
          assertThatIOException().isThrownBy(body::readAllBytes);
          handover.take();
        };
    assertThat(Handover.verdictOf(program)).isEqualTo(Verdict.NEVER_HELD);
  }

  private static <T> Handover.Program reading(Reader<T> reader, String body, int declaredLength) {
    return handover -> {
      HttpHandler handler =
          exchange -> {
            try (exchange) {
              exchange.sendResponseHeaders(200, declaredLength);
              handover.release();
              exchange.getResponseBody().write(body.getBytes(UTF_8));
            }
          };
      try (Site site = Site.jdkWithNoTimer(handover.giver(), handler)) {
        T received =
            Site.client(handover.taker())
                .send(site.request(), headers -> reader.subscriber().get())
                .body();
        assertDoesNotThrow(() -> reader.read().accept(received));
        handover.take();
      }
    };
  }

  private static <T> Named<Reader<?>> reader(
      String name, Supplier<BodySubscriber<T>> subscriber, ThrowingConsumer<T> read) {
    return Named.of(name, new Reader<>(subscriber, read));
  }

  private static void isYours(String body) {
    assertThat(body).isEqualTo(YOURS);
  }

  private static String text(InputStream body) {
    try {
      return new String(body.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
