package io.cutwatch.http;

import static io.cutwatch.harness.Handover.assertOutcome;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Boardless;
import io.cutwatch.harness.Handover;
import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledForJreRange;
import org.junit.jupiter.api.condition.JRE;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The JDK's server lets go of the token after it has called {@code sendResponseHeaders}. */
@Timeout(60)
class ResponseBodyTest {
  private static final byte[] YOURS = "yours".getBytes(UTF_8);

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aBodyThatIsWrittenWhileTheHeadersWaitIsStamped(int declaredLength) throws Exception {
    assertThat(Handover.verdictOf(readingAll(declaredLength, false))).isEqualTo(Verdict.NEVER_HELD);
  }

  @ParameterizedTest
  @CsvSource({"5, 5", "8000, 8000", "0, 8000"})
  void aBodyThatALaterServerBuffersIsStampedAsItIsClosed(int declaredLength, int length)
      throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler =
              exchange -> {
                exchange.sendResponseHeaders(200, declaredLength);
                try (OutputStream body = exchange.getResponseBody()) {
                  body.write(new byte[length]);
                  handover.release();
                  if (declaredLength == YOURS.length) {
                    body.flush();
                  }
                }
              };
          try (Site site = Site.jdk(null, asSinceJdk23(handover, handler))) {
            assertThat(site.get(Site.client(handover.taker())).body()).hasSize(length);
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void aBufferedBodyStillRefusesBytesBeyondItsLength() throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler =
              exchange -> {
                exchange.sendResponseHeaders(200, YOURS.length);
                try (OutputStream body = exchange.getResponseBody()) {
                  handover.release();
                  assertThatIOException().isThrownBy(() -> body.write(new byte[YOURS.length + 1]));
                  body.write(YOURS);
                }
              };
          try (Site site = Site.jdk(null, asSinceJdk23(handover, handler))) {
            assertThat(site.get(Site.client(handover.taker())).body()).isEqualTo("yours");
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void headersThatALaterServerSendsOnlyWithTheBodyCoverIt() throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler = asSinceJdk23(handover, giving(handover, 0, false));
          try (Site site = Site.jdk(null, handler)) {
            takeAtTheHeaders(site, handover);
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  private static HttpHandler asSinceJdk23(Handover handover, HttpHandler handler) {
    return HttpStamps.handler(requireNonNull(handover.giver()), handler, null);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aClientInAnotherLibraryNeedsOnlyTheOneHeader(int declaredLength) throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler = giving(handover, declaredLength, false);
          try (Site site = Site.jdkWithNoTimer(handover.giver(), handler)) {
            site.getInAnotherLibrary(requireNonNull(handover.taker()));
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void alsoForASmallChunkedBodyWhichLeavesAsItIsClosed() throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler =
              exchange -> {
                exchange.sendResponseHeaders(200, 0);
                try (OutputStream body = exchange.getResponseBody()) {
                  body.write(YOURS);
                  handover.release();
                }
              };
          try (Site site = Site.jdkWithNoTimer(handover.giver(), handler)) {
            var response = site.getInAnotherLibrary(requireNonNull(handover.taker()));
            handover.take();
            assertThat(response.body()).isEqualTo("yours");
            assertThat(response.headers().firstValue("cutwatch-body")).hasValue("covered");
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @ParameterizedTest
  @CsvSource({"0, false", "0, true", "5, false", "5, true"})
  void aLateBodyIsADoubtToAClientInAnotherLibrary(int declaredLength, boolean acceptsFirst)
      throws Exception {
    Handover.assertGapAtTaker(
        handover -> {
          CountDownLatch heard = new CountDownLatch(1);
          HttpHandler handler =
              exchange -> {
                try (exchange) {
                  exchange.sendResponseHeaders(200, declaredLength);
                  if (Runtime.version().feature() >= 23) {
                    exchange.getResponseBody().flush();
                  }
                  Handover.await(heard);
                  handover.release();
                  exchange.getResponseBody().write(YOURS);
                }
              };
          try (Site site = Site.jdk(handover.giver(), handler)) {
            var response = Site.client(null).send(site.request(), BodyHandlers.ofInputStream());
            String stamp = response.headers().firstValue(Probe.STAMP_HEADER).orElseThrow();
            if (acceptsFirst) {
              requireNonNull(handover.taker()).acceptText(stamp);
            }
            heard.countDown();
            assertThat(response.body()).hasBinaryContent(YOURS);
            if (!acceptsFirst) {
              requireNonNull(handover.taker()).acceptText(stamp);
            }
            handover.take();
          }
        },
        0);
  }

  @ParameterizedTest
  @CsvSource({"true, NEVER_HELD", "false, DETECTED"})
  void thatDoubtIsNoGapWhereNoAnswerDependsOnTheBody(boolean releases, Verdict verdict)
      throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler =
              exchange -> {
                try (exchange) {
                  if (releases) {
                    handover.release();
                  }
                  exchange.sendResponseHeaders(200, 0);
                  exchange.getResponseBody().flush();
                  exchange.getResponseBody().write(YOURS);
                }
              };
          try (Site site = Site.jdk(handover.giver(), handler)) {
            site.getInAnotherLibrary(requireNonNull(handover.taker()));
            handover.take();
          }
        },
        verdict,
        0);
  }

  @Test
  void aProxysOwnStampIsNotPutOffByTheHeadersThatItCopied() throws Exception {
    assertOutcome(
        handover -> {
          Probe giver = requireNonNull(handover.giver());
          try (Site origin = Site.jdkWithNoTimer(giver, ResponseBodyTest::answer)) {
            var copied = origin.get(Site.client(null)).headers().map();
            handover.release();
            HttpHandler proxy =
                exchange -> {
                  copied.forEach(
                      (name, all) -> exchange.getResponseHeaders().set(name, all.get(0)));
                  exchange.getResponseHeaders().set(Probe.STAMP_HEADER, giver.stampText());
                  answer(exchange);
                };
            try (Site site = Site.jdk(null, proxy)) {
              takeAtTheHeaders(site, handover);
            }
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  private static void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write(YOURS);
    }
  }

  private static void takeAtTheHeaders(Site site, Handover handover) throws Exception {
    Site.client(handover.taker())
        .send(
            site.request(),
            headers -> {
              handover.take();
              return BodySubscribers.discarding();
            });
  }

  @Test
  void whatTheHandlersOwnStreamDoesAsTheExchangeClosesIsStamped() throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler =
              exchange -> {
                exchange.setStreams(
                    null,
                    new FilterOutputStream(exchange.getResponseBody()) {
                      @Override
                      public void close() throws IOException {
                        handover.release();
                        out.close();
                      }
                    });
                answer(exchange);
              };
          try (Site site = Site.jdkWithNoTimer(handover.giver(), handler)) {
            assertThat(site.get(Site.client(handover.taker())).body()).isEqualTo("yours");
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  @EnabledForJreRange(max = JRE.JAVA_22)
  @SuppressWarnings("FutureReturnValueIgnored")
  void aFullSocketStopsNeitherTheProgramsTimersNorOtherHeaders() throws Exception {
    CountDownLatch stalled = new CountDownLatch(2);
    CompletableFuture<Boolean> drained = new CompletableFuture<>();
    OutputStream fullSocket =
        new OutputStream() {
          @Override
          public void write(int value) {
            stalled.countDown();
            drained.join();
          }
        };
    try (TestRun run = TestRun.start(List.of())) {
      HttpHandler stamped =
          HttpStamps.handler(
              run.probe("site"),
              exchange -> {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write('x');
                drained.join();
              });
      HttpHandler onItsOwnThread =
          exchange -> {
            exchange.getResponseBody();
            exchange.setStreams(null, fullSocket);
            new Thread(
                    new FutureTask<>(
                        () -> {
                          stamped.handle(exchange);
                          return true;
                        }))
                .start();
          };
      try (Site site = Site.jdk(null, onItsOwnThread)) {
        for (int client = 0; client < 2; client++) {
          Site.client(null).sendAsync(site.request(), BodyHandlers.discarding());
        }
        Handover.await(stalled);
        assertThat(
                new CompletableFuture<>().completeOnTimeout("late", 1, TimeUnit.MILLISECONDS).get())
            .isEqualTo("late");
      } finally {
        drained.complete(true);
      }
    }
  }

  @Test
  void aBodyThatLeavesInPiecesIsStamped() throws Exception {
    assertOutcome(readingAll(0, true), Verdict.NEVER_HELD, 0);
  }

  @Test
  void fromAnotherHostItIsADoubt() throws Exception {
    Handover.assertGapAtTaker(
        handover -> {
          try (Site site = Site.jdk(Boardless.of(handover.giver()), giving(handover, 0, true))) {
            site.get(Site.client(handover.taker()));
            handover.take();
          }
        },
        0);
  }

  @ParameterizedTest
  @CsvSource({"5, 5", "0, 5", "3000000, 3000000", "0, 3000000"})
  void aReleaseBeforeTheHeadersNeedsNoLaterStamp(int declaredLength, int length) throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler =
              exchange -> {
                handover.release();
                exchange.sendResponseHeaders(200, declaredLength);
                try (OutputStream body = exchange.getResponseBody()) {
                  body.write(new byte[length / 2]);
                  body.write(new byte[length - length / 2]);
                }
              };
          try (Site site = Site.jdk(Boardless.of(handover.giver()), handler)) {
            assertThat(site.get(Site.client(handover.taker())).body()).hasSize(length);
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, 3_000_000})
  void aBodyThatIsWrittenAtOnceLeavesNoDoubt(int length) throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler =
              exchange -> {
                try (exchange) {
                  exchange.sendResponseHeaders(200, length);
                  exchange.getResponseBody().write(new byte[length]);
                }
              };
          try (Site site = Site.jdkWithNoTimer(Boardless.of(handover.giver()), handler)) {
            HttpResponse<String> response = site.get(Site.client(handover.taker()));
            assertThat(response.headers().firstValue("cutwatch-body")).hasValue("covered");
            handover.release();
            handover.take();
          }
        },
        Verdict.DETECTED,
        0);
  }

  @Test
  void aBodyThatAnotherThreadWritesAfterTheHandlerReturnedIsStamped() throws Exception {
    assertOutcome(
        handover -> {
          BlockingQueue<HttpExchange> waiting = new LinkedBlockingQueue<>();
          HttpHandler handler =
              exchange -> {
                if (exchange.getRequestURI().getPath().equals("/next")) {
                  exchange.sendResponseHeaders(204, -1);
                  exchange.close();
                } else {
                  exchange.sendResponseHeaders(200, 0);
                  waiting.add(exchange);
                }
              };
          try (Site site = Site.jdkWithNoTimer(handover.giver(), handler)) {
            var response =
                Site.client(handover.taker()).sendAsync(site.request(), BodyHandlers.ofString());
            try (HttpExchange exchange = waiting.take()) {
              // The server has one thread, so by this answer the first call has returned.
              new Site(site.uri().resolve("/next"), site).get(Site.client(null));
              handover.release();
              exchange.getResponseBody().write(YOURS);
            }
            assertThat(response.get().body()).isEqualTo("yours");
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  @EnabledForJreRange(max = JRE.JAVA_22)
  void aClientThatWaitsForTheHeadersOfAChunkedBodyGetsThem() throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler =
              exchange -> {
                try (exchange) {
                  exchange.sendResponseHeaders(200, 0);
                  handover.awaitTaken();
                  handover.release();
                }
              };
          try (Site site = Site.jdk(handover.giver(), handler)) {
            takeAtTheHeaders(site, handover);
          }
        },
        Verdict.DETECTED,
        0);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  @EnabledForJreRange(max = JRE.JAVA_22)
  void heldHeadersLeaveWithoutALateBodyWhichIsStampedToo(int declaredLength) throws Exception {
    assertOutcome(
        handover -> {
          CountDownLatch heard = new CountDownLatch(1);
          HttpHandler handler =
              exchange -> {
                try (exchange) {
                  exchange.sendResponseHeaders(200, declaredLength);
                  Handover.await(heard);
                  handover.release();
                  exchange.getResponseBody().write(YOURS);
                }
              };
          try (Site site = Site.jdk(handover.giver(), handler);
              InputStream body =
                  Site.client(handover.taker())
                      .send(site.request(), BodyHandlers.ofInputStream())
                      .body()) {
            heard.countDown();
            assertThat(body.readAllBytes()).isEqualTo(YOURS);
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  /** A response is received on arrival, so only an overlap in real time is left to detect. */
  @ParameterizedTest
  @CsvSource({"true, NEVER_HELD", "false, DETECTED"})
  void aResponseThatNobodyHasJoinedHidesNoOverlapInRealTime(boolean hasArrived, Verdict verdict)
      throws Exception {
    Handover.Program program =
        handover -> {
          HttpHandler handler =
              exchange -> {
                if (!hasArrived) {
                  handover.awaitTaken();
                }
                giving(handover, 5, false).handle(exchange);
              };
          try (Site site = Site.jdk(handover.giver(), handler)) {
            CountDownLatch arrived = new CountDownLatch(hasArrived ? 1 : 0);
            var response =
                Site.client(handover.taker())
                    .sendAsync(
                        site.request(), BodyHandlers.ofByteArrayConsumer(b -> arrived.countDown()));
            Handover.await(arrived);
            handover.take();
            response.join();
          }
        };
    assertThat(Handover.verdictOf(program)).isEqualTo(verdict);
  }

  @Test
  void aResponseLeavesThoughAnOuterHandlerClosesTheExchange() throws Exception {
    Handover.Program program =
        handover -> {
          HttpHandler inner =
              exchange -> {
                handover.release();
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(YOURS);
              };
          HttpHandler stamped =
              HttpStamps.handler(requireNonNull(handover.giver()), inner, timeout -> {});
          HttpHandler outer =
              exchange -> {
                try (exchange) {
                  stamped.handle(exchange);
                }
              };
          try (Site site = Site.jdk(null, outer)) {
            assertThat(site.get(Site.client(handover.taker())).body()).isEqualTo("yours");
            handover.take();
          }
        };
    assertThat(Handover.verdictOf(program)).isEqualTo(Verdict.NEVER_HELD);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void headersLeaveUnchangedThoughTheBodyWaitsForTheClient(int declaredLength) throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler =
              exchange -> {
                exchange.getResponseHeaders().set("Said", "in time");
                exchange.sendResponseHeaders(201, declaredLength);
                exchange.getResponseHeaders().set("Said", "too late");
                if (Runtime.version().feature() >= 23) {
                  exchange.getResponseBody().flush();
                }
                handover.awaitTaken();
                exchange.getResponseBody().write(("" + exchange.getResponseCode()).getBytes(UTF_8));
                exchange.close();
              };
          try (Site site = Site.jdk(handover.giver(), handler)) {
            HttpResponse<String> response =
                Site.client(handover.taker())
                    .send(
                        site.request(),
                        headers -> {
                          handover.take();
                          return BodySubscribers.ofString(UTF_8);
                        });
            assertThat(response.headers().allValues("Said")).containsExactly("in time");
            assertThat(response.body()).isEqualTo("201");
          }
        },
        Verdict.DETECTED,
        0);
  }

  private static Handover.Program readingAll(int declaredLength, boolean flushFirst) {
    return handover -> {
      try (Site site =
          Site.jdkWithNoTimer(handover.giver(), giving(handover, declaredLength, flushFirst))) {
        if (!site.get(Site.client(handover.taker())).body().equals("yours")) {
          throw new IllegalStateException("the body was changed");
        }
        handover.take();
      }
    };
  }

  private static HttpHandler giving(Handover handover, int declaredLength, boolean flushFirst) {
    return exchange -> {
      exchange.sendResponseHeaders(200, declaredLength);
      try (OutputStream body = exchange.getResponseBody()) {
        if (flushFirst) {
          body.flush();
        }
        handover.release();
        body.write(YOURS);
      }
    };
  }
}
