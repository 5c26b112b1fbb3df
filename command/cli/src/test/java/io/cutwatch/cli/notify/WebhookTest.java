package io.cutwatch.cli.notify;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class WebhookTest {
  private static final Duration PATIENCE = Duration.ofMinutes(1);

  @Test
  void aUserAndPasswordInTheUrlAreSent() throws Exception {
    List<String> logins = new CopyOnWriteArrayList<>();
    HttpServer server = HttpServer.create(new InetSocketAddress(Address.LOOPBACK, 0), 0);
    server.createContext(
        "/",
        request -> {
          request.getRequestBody().readAllBytes();
          logins.add(request.getRequestHeaders().getFirst("Authorization"));
          request.sendResponseHeaders(204, -1);
        });
    server.start();
    try {
      String url = "http://me:a+b%40c@127.0.0.1:" + server.getAddress().getPort();
      new Webhook(url, PATIENCE).deliver(new byte[1]);
    } finally {
      server.stop(0);
    }

    assertThat(logins)
        .containsExactly("Basic " + Base64.getEncoder().encodeToString("me:a+b@c".getBytes(UTF_8)));
  }

  /** A full backlog drops the first packet, and Linux sends it again after a second. */
  @Test
  void aDeliveryThatIsGivenUpWhileItConnectsIsNotMadeLater() throws Exception {
    InetAddress loopback = InetAddress.getByName(Address.LOOPBACK);
    try (var server = new ServerSocket(0, 1, loopback);
        var unused = new Socket(loopback, server.getLocalPort());
        var unusedToo = new Socket(loopback, server.getLocalPort())) {
      var hook = new Webhook("http://127.0.0.1:" + server.getLocalPort(), Duration.ofMillis(200));
      assertThatThrownBy(() -> hook.deliver(new byte[1])).isInstanceOf(IOException.class);

      server.accept().close();
      server.accept().close();
      server.setSoTimeout(3_000);
      assertThatThrownBy(server::accept).isInstanceOf(SocketTimeoutException.class);
    }
  }

  @Test
  void aRefusalNamesItsStatus() throws Exception {
    HttpServer server = HttpServer.create(new InetSocketAddress(Address.LOOPBACK, 0), 0);
    server.createContext(
        "/",
        request -> {
          request.getRequestBody().readAllBytes();
          request.sendResponseHeaders(401, -1);
        });
    server.start();
    try {
      var hook = new Webhook("http://127.0.0.1:" + server.getAddress().getPort(), PATIENCE);
      assertThatThrownBy(() -> hook.deliver(new byte[1])).hasMessageEndingWith("status 401");
    } finally {
      server.stop(0);
    }
  }

  @Test
  void aHostMayHaveAnUnderscore() {
    assertThatNoException().isThrownBy(() -> new Webhook("http://alert_hub:9/hook", PATIENCE));
  }

  @Test
  void aServerThatNeverAnswersFailsTheDelivery() throws Exception {
    try (var silent = new ServerSocket(0, 1, InetAddress.getByName(Address.LOOPBACK))) {
      var hook = new Webhook("http://127.0.0.1:" + silent.getLocalPort(), Duration.ofMillis(200));

      assertThatThrownBy(() -> hook.deliver(new byte[1])).hasMessageContaining("--timeout");
    }
  }
}
