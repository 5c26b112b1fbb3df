package io.cutwatch.http;

import static io.cutwatch.harness.Handover.assertGapAtTaker;
import static io.cutwatch.harness.Handover.assertOutcome;
import static io.cutwatch.http.JdkHttpTest.answering;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import java.io.IOException;
import java.io.InputStream;
import java.net.Authenticator;
import java.net.PasswordAuthentication;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A signal that has no room for a stamp is neither a false alarm nor a mere count. */
@Timeout(60)
class DoubtsTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aServerClosesTheConnection(boolean asynchronous) throws Exception {
    assertGapAtTaker(
        handover -> {
          HttpHandler handler =
              exchange -> {
                handover.release();
                throw new IOException("a failure that the test planted");
              };
          try (Site site = Site.jdk(handover.giver(), handler)) {
            HttpClient client = Site.client(handover.taker());
            if (asynchronous) {
              assertThatThrownBy(client.sendAsync(site.request(), BodyHandlers.discarding())::join)
                  .hasCauseInstanceOf(IOException.class);
            } else {
              assertThatIOException().isThrownBy(() -> site.get(client));
            }
            handover.take();
          }
        },
        0);
  }

  @Test
  void aClientClosesTheConnection() throws Exception {
    assertGapAtTaker(
        handover -> {
          HttpHandler endless =
              exchange -> {
                exchange.sendResponseHeaders(200, 0);
                try {
                  while (true) {
                    exchange.getResponseBody().write(new byte[10_000]);
                  }
                } catch (IOException e) {
                  handover.take();
                }
              };
          try (Site site = Site.jdk(handover.taker(), endless)) {
            InputStream body =
                Site.client(handover.giver())
                    .send(site.request(), BodyHandlers.ofInputStream())
                    .body();
            handover.release();
            body.close();
            handover.awaitTaken();
          }
        },
        0);
  }

  @Test
  void aTimeoutIsNoSignal() throws Exception {
    assertOutcome(
        handover -> {
          try (Site site = Site.jdk(handover.giver(), answering(204, handover::awaitTaken))) {
            handover.release();
            HttpRequest brief =
                HttpRequest.newBuilder(site.uri()).timeout(Duration.ofMillis(100)).build();
            assertThatThrownBy(
                    () -> Site.client(handover.taker()).send(brief, BodyHandlers.discarding()))
                .isInstanceOf(HttpTimeoutException.class);
            handover.take();
          }
        },
        Verdict.DETECTED,
        0);
  }

  @Test
  void cancellingAFutureStillEndsItsExchange() throws Exception {
    assertOutcome(
        handover -> {
          CountDownLatch begun = new CountDownLatch(1);
          HttpHandler endless =
              exchange -> {
                exchange.sendResponseHeaders(200, 0);
                begun.countDown();
                try {
                  while (true) {
                    exchange.getResponseBody().write(new byte[10_000]);
                  }
                } catch (IOException e) {
                  handover.take();
                }
              };
          try (Site site = Site.jdk(null, endless)) {
            var response =
                Site.client(handover.giver()).sendAsync(site.request(), BodyHandlers.discarding());
            Handover.await(begun);
            response.cancel(true);
            handover.awaitTaken();
          }
        },
        Verdict.DETECTED,
        0);
  }

  @Test
  void aRequestIsStreamed() throws Exception {
    assertGapAtTaker(
        handover -> {
          HttpHandler handler =
              exchange -> {
                exchange.getRequestBody().readAllBytes();
                answering(204, handover::take).handle(exchange);
              };
          try (Site site = Site.jdk(handover.taker(), handler)) {
            site.upload(Site.client(handover.giver()), handover::release);
          }
        },
        0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"request", "response", "exchange"})
  void aCloseWaitsForTheEndOfAStreamedRequest(String closed) throws Exception {
    assertGapAtTaker(
        handover -> {
          HttpHandler handler =
              exchange -> {
                try (exchange) {
                  exchange.sendResponseHeaders(200, 0);
                  switch (closed) {
                    case "request" -> exchange.getRequestBody().close();
                    case "response" -> exchange.getResponseBody().close();
                    default -> exchange.close();
                  }
                  handover.take();
                }
              };
          try (Site site = Site.jdk(handover.taker(), handler)) {
            site.upload(Site.client(handover.giver()), handover::release);
            handover.awaitTaken();
          }
        },
        0);
  }

  @Test
  void aStreamedRequestsStampIsReplacedByOneWithNoMark() throws Exception {
    assertGapAtTaker(
        handover -> {
          HttpHandler stamped =
              HttpStamps.handler(
                  requireNonNull(handover.taker()),
                  exchange -> {
                    exchange.getRequestBody().readAllBytes();
                    answering(204, handover::take).handle(exchange);
                  });
          String unmarked = requireNonNull(handover.giver()).stampText();
          try (Site site = Site.jdk(null, stamped)) {
            handover.release();
            HttpRequest request =
                HttpRequest.newBuilder(site.uri())
                    .headers("cutwatch-stamp", unmarked, "cutwatch-body", "0")
                    .POST(HttpRequest.BodyPublishers.ofString("yours"))
                    .build();
            Site.client(null).send(request, BodyHandlers.discarding());
          }
        },
        0);
  }

  /** The second request has the first one's headers, and goes to another replica. */
  @ParameterizedTest
  @ValueSource(ints = {307, 401})
  void aRequestIsRepeatedToTheSameAddress(int status) throws Exception {
    assertGapAtTaker(
        handover -> {
          Iterator<HttpHandler> replicas =
              List.of(
                      HttpStamps.handler(
                          requireNonNull(handover.giver()), answering(status, handover::release)),
                      HttpStamps.handler(
                          requireNonNull(handover.taker()), answering(204, handover::take)))
                  .iterator();
          HttpHandler balancer =
              exchange -> {
                exchange.getResponseHeaders().set("Location", "/again");
                exchange.getResponseHeaders().set("WWW-Authenticate", "Basic realm=\"test\"");
                replicas.next().handle(exchange);
              };
          Authenticator anybody =
              new Authenticator() {
                @Override
                protected PasswordAuthentication getPasswordAuthentication() {
                  return new PasswordAuthentication("a", new char[] {'b'});
                }
              };
          try (Site site = Site.jdk(null, balancer)) {
            var client =
                status == 307 ? following() : HttpClient.newBuilder().authenticator(anybody);
            site.get(Site.client(handover.bystander(), client));
          }
        },
        0);
  }

  @Test
  void aRedirectTellsAServerInAnotherLibrary() throws Exception {
    assertGapAtTaker(
        handover -> {
          HttpHandler foreign =
              exchange -> {
                requireNonNull(handover.taker())
                    .acceptText(exchange.getRequestHeaders().getFirst("cutwatch-stamp"));
                answering(204, handover::take).handle(exchange);
              };
          try (Site target = Site.jdk(null, foreign)) {
            releaseAndRedirect(handover, target);
          }
        },
        0);
  }

  @Test
  void aSettledBodyIsNoDoubt() throws Exception {
    assertOutcome(
        handover -> {
          HttpHandler handler =
              exchange -> {
                exchange.getRequestBody().readAllBytes();
                answering(204, handover::take).handle(exchange);
              };
          try (Site site = Site.jdk(handover.taker(), handler)) {
            handover.release();
            var body = HttpRequest.BodyPublishers.ofString("x".repeat(1 << 20));
            Site.client(handover.bystander())
                .send(
                    HttpRequest.newBuilder(site.uri()).POST(body).build(),
                    BodyHandlers.discarding());
          }
        },
        Verdict.DETECTED,
        0);
  }

  @Test
  void aRedirectTellsItsTarget() throws Exception {
    assertGapAtTaker(
        handover -> {
          try (Site target = Site.jdk(handover.taker(), answering(204, handover::take))) {
            releaseAndRedirect(handover, target);
          }
        },
        0);
  }

  @Test
  void aServerThatHasStampedAnswersPastTheAdapter() throws Exception {
    assertGapAtTaker(
        handover -> {
          HttpHandler stamped = HttpStamps.handler(handover.bystander(), answering(204, () -> {}));
          HttpHandler outer =
              exchange ->
                  (exchange.getRequestURI().getPath().equals("/locked")
                          ? answering(403, handover::release)
                          : stamped)
                      .handle(exchange);
          try (Site site = Site.jdk(null, outer)) {
            HttpClient client = Site.client(handover.taker());
            site.get(client);
            new Site(site.uri().resolve("/locked"), site).get(client);
            handover.take();
          }
        },
        1);
  }

  private static void releaseAndRedirect(Handover handover, Site target) throws Exception {
    HttpHandler redirecting =
        exchange -> {
          exchange.getResponseHeaders().set("Location", target.uri().toString());
          answering(307, handover::release).handle(exchange);
        };
    try (Site site = Site.jdk(handover.giver(), redirecting)) {
      site.get(Site.client(handover.bystander(), following()));
    }
  }

  private static HttpClient.Builder following() {
    return HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL);
  }
}
