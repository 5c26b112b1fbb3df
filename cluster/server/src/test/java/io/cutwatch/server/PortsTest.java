package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.RunStart;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a node takes on its ports, and what it sends to those of others. */
@Timeout(120)
class PortsTest {
  @TempDir Path root;

  @Test
  void everyPortSpeaksOnlyTls13() throws IOException {
    Credential credential = CredentialGenerator.create(root.resolve("credential"));
    try (var cluster = new TestCluster(root, 1, credential)) {
      Address node = cluster.addresses.get(0);
      for (Address port : List.of(node, node.store(), node.ledger())) {
        assertThat(shakeHands(credential, port, "TLSv1.3")).isEqualTo("TLSv1.3");
        assertThatThrownBy(() -> shakeHands(credential, port, "TLSv1.2"))
            .isInstanceOf(IOException.class);
      }
    }
  }

  private static String shakeHands(Credential credential, Address port, String protocol)
      throws IOException {
    var sockets = credential.sslContext().getSocketFactory();
    try (var socket = (SSLSocket) sockets.createSocket(port.host(), port.port())) {
      socket.setEnabledProtocols(new String[] {protocol});
      socket.startHandshake();
      return socket.getSession().getProtocol();
    }
  }

  @Test
  @Tag("root")
  void anotherUserOfTheMachineCannotDeleteARun() throws Exception {
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.client.startRun("r", RunStart.watching(List.of()));
      String target = "http://" + cluster.addresses.get(0) + "/api/runs?run=r";
      new ProcessBuilder(
              "setpriv", "--reuid=65534", "curl", "-qs", "--noproxy", "*", "-X", "DELETE", target)
          .start()
          .waitFor();
      assertThat(cluster.client.runs()).hasSize(1);
    }
  }

  /** It says nothing. A port that took it would keep it waiting, or send it pulses. */
  @Test
  @Tag("root")
  void theOtherPortsHangUpOnAnotherUser() throws Exception {
    try (var cluster = new TestCluster(root, 1, null)) {
      Address node = cluster.addresses.get(0);
      for (Address port : List.of(node.store(), node.ledger())) {
        String listen = "exec timeout 30 cat </dev/tcp/%s/%d".formatted(port.host(), port.port());
        Process stranger =
            new ProcessBuilder("setpriv", "--reuid=65534", "bash", "-c", listen).start();

        assertThat(stranger.getInputStream().readAllBytes()).as(port.toString()).isEmpty();
        assertThat(stranger.waitFor()).as(port.toString()).isZero();
      }
    }
  }

  @Test
  @Tag("root")
  @ExpectedToFail(
      value = "with no credential, only the end that accepts asks whose the other is",
      withExceptions = AssertionError.class)
  void anotherUserWhoListensForANodeThatIsDownIsToldNothing() throws Exception {
    Address down = FreePorts.forNodes(1).get(0);
    String listen =
        """
        import socket
        server = socket.create_server(("%s", %d))
        print(flush=True)
        print(server.accept()[0].recv(100).hex())
        """
            .formatted(down.host(), down.port());
    Process stranger =
        new ProcessBuilder("setpriv", "--reuid=65534", "/usr/bin/python3", "-c", listen).start();
    try (var cluster = new TestCluster(root, 1, null);
        var told = stranger.inputReader(UTF_8)) {
      Objects.requireNonNull(told.readLine(), "it listens");
      cluster.enrol(down);

      cluster.client.status();

      assertThat(Objects.requireNonNull(told.readLine())).isEmpty();
    } finally {
      stranger.destroyForcibly();
    }
  }

  @Test
  void aShippersCredentialCannotDeleteARun() throws IOException {
    Credential own = CredentialGenerator.create(root.resolve("credential"));
    Credential ofShippers =
        CredentialGenerator.issue(root.resolve("ship"), own, "hosts", Role.SHIP, "", Instant.MAX);
    try (var cluster = new TestCluster(root, 1, own);
        var host = new ClusterClient(cluster.addresses, ofShippers, PATIENCE)) {
      cluster.client.startRun("r", RunStart.watching(List.of()));

      assertThatThrownBy(() -> host.deleteRun("r")).isInstanceOf(BadInputException.class);
    }
  }

  @Test
  void aScrapeAsksANodeThatIsDownNothingAboutRuns() throws IOException {
    Address down = FreePorts.forNodes(1).get(0);
    Queue<String> asked = new ConcurrentLinkedQueue<>();
    var server = com.sun.net.httpserver.HttpServer.create(down.resolve(), 0);
    server.createContext(
        "/",
        exchange -> {
          asked.add(exchange.getRequestURI().getPath());
          exchange.sendResponseHeaders(503, -1);
          exchange.close();
        });
    server.start();
    try (var cluster = new TestCluster(root, 1, null)) {
      cluster.client.startRun("r", RunStart.watching(List.of()));
      cluster.enrol(down);

      byte[] metrics = new HttpNode(cluster.addresses.get(0), null).getBytes("/metrics", PATIENCE);

      assertThat(new String(metrics, UTF_8)).contains("node_up{node=\"" + down + "\"} 0.0");
      assertThat(asked).contains("/peer/health").doesNotContain("/peer/timings");
    } finally {
      server.stop(0);
    }
  }
}
