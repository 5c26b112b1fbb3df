package io.cutwatch.http;

import static io.cutwatch.harness.Handover.assertOutcome;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpHandler;
import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodySubscribers;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The JDK's server lets go of the token after it has called {@code sendResponseHeaders}. */
@Timeout(60)
class ResponseBodyTest {
  private static final byte[] YOURS = "yours".getBytes(UTF_8);

  @ParameterizedTest
  @ValueSource(ints = {0, 5})
  void aBodyThatIsWrittenAtOnceIsStamped(int declaredLength) throws Exception {
    assertThat(Handover.verdictOf(readingAll(declaredLength, false))).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void aBodyThatLeavesInPiecesIsCounted() throws Exception {
    assertOutcome(readingAll(0, true), Verdict.DETECTED, 1);
  }

  @Test
  @ExpectedToFail(
      value = "only the first piece of a body has a stamp",
      withExceptions = AssertionError.class)
  void aBodyThatLeavesInPiecesIsStamped() throws Exception {
    assertThat(Handover.verdictOf(readingAll(0, true))).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void aBodysStampDoesNotHideAnOverlapWithWhatTheHeadersSaid() throws Exception {
    Handover.Program program =
        handover -> {
          try (Site site = Site.jdk(handover.giver(), giving(handover, 0, false))) {
            Site.client(handover.taker())
                .send(
                    site.request(),
                    headers -> {
                      handover.take();
                      return BodySubscribers.discarding();
                    });
          }
        };
    assertThat(Handover.verdictOf(program)).isEqualTo(Verdict.DETECTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStreamsStampIsAcceptedWhenItIsRead(boolean readsFirst) throws Exception {
    Handover.Program program =
        handover -> {
          HttpHandler handler =
              HttpStamps.handler(
                  requireNonNull(handover.giver()), giving(handover, 5, false), timeout -> {});
          try (Site site = Site.jdk(null, handler);
              InputStream body =
                  Site.client(handover.taker())
                      .send(site.request(), HttpResponse.BodyHandlers.ofInputStream())
                      .body()) {
            while (body.available() == 0) {
              Thread.sleep(5);
            }
            if (readsFirst) {
              assertThat(body.readAllBytes()).isEqualTo(YOURS);
            }
            handover.take();
          }
        };
    assertThat(Handover.verdictOf(program))
        .isEqualTo(readsFirst ? Verdict.NEVER_HELD : Verdict.DETECTED);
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

  @Test
  void headersLeaveUnchangedThoughTheBodyWaitsForTheClient() throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler =
              exchange -> {
                exchange.getResponseHeaders().set("Said", "in time");
                exchange.sendResponseHeaders(201, 0);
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
        1);
  }

  private static Handover.Program readingAll(int declaredLength, boolean flushFirst) {
    return handover -> {
      // With no timer, so that a handler that is descheduled still beats the headers.
      HttpHandler handler =
          HttpStamps.handler(
              requireNonNull(handover.giver()),
              giving(handover, declaredLength, flushFirst),
              timeout -> {});
      try (Site site = Site.jdk(null, handler)) {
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
