package io.cutwatch.http;

import static io.cutwatch.harness.Handover.assertOrderedByStamps;
import static io.cutwatch.harness.Handover.assertOutcome;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsServer;
import io.cutwatch.api.Verdict;
import io.cutwatch.probe.Probe;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.HttpResponse.BodySubscribers;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.List;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class JdkHttpTest {
  @Test
  void aRequestIsStampedWhenItIsSentAndNotWhenItIsBuilt() throws Exception {
    assertOrderedByStamps(
        handover -> {
          try (Site site = Site.jdk(handover.taker(), answering(204, handover::take))) {
            HttpRequest request =
                HttpRequest.newBuilder(site.uri()).header(Probe.STAMP_HEADER, "stale").build();
            handover.release();
            Site.client(handover.giver()).send(request, BodyHandlers.discarding());
          }
        });
  }

  @Test
  void anErrorResponseIsStamped() throws Exception {
    assertOrderedByStamps(
        handover -> {
          try (Site site = Site.jdk(handover.giver(), answering(503, handover::release))) {
            assertThat(site.get(Site.client(handover.taker())).statusCode()).isEqualTo(503);
            handover.take();
          }
        });
  }

  @Test
  void aResponseIsAcceptedBeforeItsBodyHandlerRuns() throws Exception {
    assertOrderedByStamps(
        handover -> {
          try (Site site = Site.jdk(handover.giver(), answering(204, handover::release))) {
            Site.client(handover.taker())
                .sendAsync(
                    site.request(),
                    response -> {
                      handover.take();
                      return BodySubscribers.discarding();
                    })
                .get();
          }
        });
  }

  @Test
  void aRedirectThatTheClientFollowsIsAccepted() throws Exception {
    assertOrderedByStamps(
        handover -> {
          try (Site target = Site.jdk(handover.taker(), answering(204, () -> {}));
              Site site =
                  Site.jdk(
                      handover.giver(),
                      exchange -> {
                        exchange.getResponseHeaders().set("Location", target.uri().toString());
                        answer(exchange, 307, handover::release);
                      })) {
            HttpClient.Builder following =
                HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL);
            assertThat(site.get(Site.client(handover.taker(), following)).statusCode())
                .isEqualTo(204);
            handover.take();
          }
        });
  }

  @Test
  void aResponseShowsTheRequestWithoutItsStamp() throws Exception {
    assertOrderedByStamps(
        handover -> {
          try (Site target = Site.jdk(handover.giver(), answering(204, handover::release));
              Site site =
                  Site.jdk(
                      handover.giver(),
                      exchange -> {
                        exchange.getResponseHeaders().set("Location", target.uri().toString());
                        answer(exchange, 307, () -> {});
                      })) {
            HttpClient client =
                Site.client(
                    handover.taker(),
                    HttpClient.newBuilder().followRedirects(HttpClient.Redirect.NORMAL));
            HttpRequest first = HttpRequest.newBuilder(site.uri()).header("Job", "7").build();
            HttpRequest second = HttpRequest.newBuilder(target.uri()).header("Job", "7").build();

            var redirected = client.send(first, BodyHandlers.discarding());
            assertThat(redirected.request()).isEqualTo(second);
            assertThat(redirected.previousResponse().orElseThrow().request()).isEqualTo(first);
            assertThat(redirected.previousResponse()).isEqualTo(redirected.previousResponse());
            assertThat(client.sendAsync(second, BodyHandlers.discarding()).get().request())
                .isEqualTo(second);
            handover.take();
          }
        });
  }

  @Test
  void anAnswerThatLeftBeforeTheReleaseShowsTheOverlap() throws Exception {
    assertOutcome(
        handover -> {
          try (Site site = Site.jdk(handover.giver(), answering(204, () -> {}))) {
            site.get(Site.client(handover.taker()));
            handover.release();
            handover.take();
          }
        },
        Verdict.DETECTED,
        0);
  }

  @Test
  void whatPeersWithoutTheAdapterSendIsCounted() throws Exception {
    assertOutcome(
        handover -> {
          try (Site plain = Site.jdk(null, answering(204, handover::release));
              Site stamped = Site.jdk(handover.taker(), answering(204, handover::take))) {
            plain.get(Site.client(handover.taker()));
            stamped.get(Site.client(null));
          }
        },
        Verdict.DETECTED,
        2);
  }

  @Test
  void aHandlerBehindTlsAndAnAuthenticatorKeepsBoth(@TempDir Path directory) throws Exception {
    SSLContext tls = selfSigned(directory.resolve("keys.p12"));
    assertOrderedByStamps(
        handover -> {
          HttpHandler handler =
              exchange -> {
                assertThat(((HttpsExchange) exchange).getSSLSession()).isNotNull();
                assertThat(exchange.getPrincipal().getUsername()).isEqualTo("a");
                answer(exchange, 204, handover::release);
              };
          Probe giver = handover.giver();
          HttpsServer server = HttpsServer.create(Site.ANY_PORT, 0);
          server.setHttpsConfigurator(new HttpsConfigurator(tls));
          server
              .createContext("/", giver == null ? handler : HttpStamps.handler(giver, handler))
              .setAuthenticator(
                  new BasicAuthenticator("test") {
                    @Override
                    public boolean checkCredentials(String user, String password) {
                      return true;
                    }
                  });
          server.start();
          URI uri = URI.create("https://127.0.0.1:" + server.getAddress().getPort());
          try {
            Site.client(handover.taker(), HttpClient.newBuilder().sslContext(tls))
                .send(
                    HttpRequest.newBuilder(uri).header("Authorization", "Basic YTpi").build(),
                    BodyHandlers.discarding());
            handover.take();
          } finally {
            server.stop(0);
          }
        });
  }

  static HttpHandler answering(int status, Runnable first) {
    return exchange -> answer(exchange, status, first);
  }

  private static void answer(HttpExchange exchange, int status, Runnable first) throws IOException {
    first.run();
    exchange.sendResponseHeaders(status, -1);
    exchange.close();
  }

  private static SSLContext selfSigned(Path file) throws Exception {
    String keytool = Path.of(System.getProperty("java.home"), "bin", "keytool").toString();
    ProcessBuilder generate = new ProcessBuilder(keytool, "-keystore", file.toString());
    String options = "-genkeypair -keyalg EC -storepass throwaway -dname CN=test";
    generate.command().addAll(List.of((options + " -ext san=ip:127.0.0.1").split(" ")));
    assertThat(generate.start().waitFor()).isZero();

    char[] password = "throwaway".toCharArray();
    KeyStore store = KeyStore.getInstance(file.toFile(), password);
    KeyManagerFactory keys = KeyManagerFactory.getInstance("PKIX");
    keys.init(store, password);
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
    return context;
  }
}
