package io.cutwatch.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.Reported;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunInfo;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Status;
import io.cutwatch.launch.FreePorts;
import io.cutwatch.ledger.Findings;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.Patience;
import io.cutwatch.probe.Probe;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The API as other clients than ours meet it, on a cluster of one. */
@Timeout(120)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Isolated
class HttpApiTest {
  private TestCluster cluster;
  private Address node;

  @BeforeAll
  void startNode(@TempDir Path root) throws InterruptedException {
    cluster = new TestCluster(root, 1, null);
    node = cluster.addresses.get(0);
    cluster.startShipper();
    cluster.client.startRun(
        "r", RunStart.watching(List.of(new WatchSpec("held", "lock[$k]@a", null))));
    try (Probe a = cluster.probe("r", "a")) {
      IntStream.range(0, 3).forEach(key -> a.keyedFlag("lock").set(key, true));
    }
    Patience.eventually(
        "all are detected", () -> cluster.client.report("r", 0).lastSequence() == 3);
  }

  @AfterAll
  void stopNode() {
    cluster.close();
  }

  @Test
  void resumesAStreamFromTheLastEventId() throws IOException {
    try (Socket socket = send("GET /api/stream?run=r", "", "Last-Event-ID: 2")) {
      var lines = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).lines();
      assertThat(lines.filter(line -> line.startsWith("id: ")).findFirst()).contains("id: 3");
    }
  }

  @Test
  void waitersForVerdictsLeaveThreadsToOtherRequests() throws IOException {
    cluster.client.startRun("awaited", RunStart.watching(List.of()));
    List<Socket> waiters = new ArrayList<>();
    for (int i = 0; i < 300; i++) {
      waiters.add(send("GET /api/settled?run=awaited&wait_ms=20000", ""));
    }
    // Were this served only once a waiter has given up, that one would have no news of it.
    assertThat(ask("DELETE /api/runs?run=awaited", "")).startsWith("HTTP/1.1 204");
    for (Socket waiter : waiters) {
      try (waiter) {
        assertThat(new String(waiter.getInputStream().readAllBytes(), UTF_8))
            .startsWith("HTTP/1.1 400")
            .contains("was deleted");
      }
    }
  }

  @Test
  void aFinalReportKnowsThatAnIdleHolderOverlapped() throws IOException {
    var watch = new WatchSpec("clash", "leader@a AND lock[$k]@b", null);
    cluster.client.startRun("idle", RunStart.watching(List.of(watch)));
    try (Probe a = cluster.probe("idle", "a");
        Probe b = cluster.probe("idle", "b")) {
      a.flag("leader").set(true);
      for (int key = 0; key < 10; key++) {
        long before = key;
        b.keyedFlag("lock").set(key, true);
        Patience.eventually(
            "it is detected", () -> cluster.client.report("idle", 0).lastSequence() > before);
      }
    }
    var asMade = cluster.client.detections("idle", null, 0, 10);
    cluster.client.finishRun("idle", RunFinish.of(List.of("a", "b")));
    assertThat(cluster.finalReport("idle").watches().get(0).detections())
        .hasSize(10)
        .allMatch(found -> Boolean.TRUE.equals(found.detection().overlappedOnWallClock()));
    assertThat(cluster.client.detections("idle", null, 0, 10)).isEqualTo(asMade);
  }

  @Test
  void wideDetectionsAreAlikePackedAndInJson() throws IOException {
    List<WatchSpec> watch = List.of(new WatchSpec("w", "ALL up@*", null));
    cluster.client.startRun("wide", RunStart.watching(watch));
    List<Detection> found =
        IntStream.range(0, 3).mapToObj(i -> Findings.of("w", i, 100, true)).toList();
    Findings.record(cluster.ledger(0), "wide", 1, found).join();

    List<Reported> packed = cluster.client.detections("wide", null, 0, 10);
    assertThat(packed).extracting(Reported::detection).isEqualTo(found);
    assertThat(cluster.client.report("wide", 10).watches().get(0).detections()).isEqualTo(packed);
    var plain = new HttpNode(node, null);
    assertThat(plain.get(Reported[].class, "/api/detections?run=wide", Patience.PATIENCE))
        .containsExactlyElementsOf(packed);
    assertThat(ask("GET /api/detections?run=wide&after=3", "")).endsWith("[]");
  }

  @Test
  void makesAChangeOnceForOneIdempotencyKey() throws IOException {
    assertThat(ask("POST /api/runs?run=once", "{}", "Idempotency-Key: k")).contains(" 204 ");
    assertThat(ask("POST /api/runs?run=once", "{}", "Idempotency-Key: k")).contains(" 204 ");
    assertThat(ask("POST /api/runs?run=once", "{}")).contains(" 400 ", "already exists");
  }

  @Test
  void removesAMemberOnceForOneIdempotencyKey() throws IOException {
    Address other = FreePorts.forNodes(1).get(0);
    String remove = "DELETE /api/members?address=" + other;
    cluster.enrol(other);
    assertThat(ask(remove, "", "Idempotency-Key: leave")).contains(" 204 ");
    assertThat(ask(remove, "", "Idempotency-Key: leave")).contains(" 204 ");
    assertThat(ask(remove, "")).contains(" 400 ", "is not a member");

    cluster.enrol(other);
    assertThat(ask(remove, "", "Idempotency-Key: leave")).contains(" 204 ");
    assertThat(ask(remove, "")).as("it had stayed a member").contains(" 204 ");
  }

  @Test
  void aNodeBindsOnlyWhereItListensAndGoesByItsName(@TempDir Path root) throws IOException {
    List<Address> free = FreePorts.forNodes(2);
    Address name = free.get(0);
    Address listen = free.get(1);
    var config =
        new NodeConfig(name, listen, root, NodeConfig.Start.INITIALISE, List.of(name), null, null);
    try (Node unused = Node.start(config);
        var client = new ClusterClient(List.of(listen))) {
      client.startRun("r", RunStart.watching(List.of()));
      assertThat(client.status().nodes())
          .extracting(Status.Node::address)
          .containsExactly(name.toString());
      for (int port = 0; port < 3; port++) {
        new Socket(listen.host(), listen.port() + port).close();
        new ServerSocket(name.port() + port, 1, name.resolve().getAddress()).close();
      }
    }
  }

  @Test
  void takesARunsNameInNfcAsProbesDo() throws IOException {
    assertThat(ask("POST /api/runs?run=e%CC%81", "{}")).contains(" 204 ");
    assertThat(ask("GET /api/report?run=e%CC%81", "")).contains(" 200 ");
    assertThat(cluster.client.runs()).extracting(RunInfo::name).contains("\u00e9");
  }

  @Test
  void refusesBadInputWithItsCause() throws IOException {
    assertThat(ask("GET /api/report", "")).contains(" 400 ", "run", "is missing");
    assertThat(ask("GET /api/report?run=nope", "")).contains(" 400 ", "there is no run");
    assertThat(ask("GET /api/report?run=r&limit=x", "")).contains(" 400 ", "whole number");
    assertThat(ask("GET /api/detections?run=r&limit=10001", "")).contains(" 400 ", "10000");
    assertThat(ask("POST /api/runs?run=x", "{\"rooster\":[]}")).contains(" 400 ", "rooster");
    assertThat(ask("POST /api/runs?run=x", "{\"roster\":[null]}")).contains(" 400 ");
    assertThat(ask("POST /api/runs?run=x", "null")).contains(" 400 ");
    assertThat(ask("POST /api/watches?run=r", "[{\"name\":\"w\"}]")).contains(" 400 ", "condition");
    assertThat(ask("POST /api/abandon?run=r", "{}")).contains(" 400 ", "kind");
    // One byte too many: with more, the node could hang up while they were still being written.
    assertThat(ask("POST /api/runs?run=x", " ".repeat((8 << 20) + 1))).contains(" 413 ");
    assertThat(cluster.client.runs()).extracting(RunInfo::name).doesNotContain("x");
  }

  @Test
  void refusesOtherSitesPages() throws IOException {
    assertThat(ask("DELETE /api/runs?run=r", "", "Origin: http://other.example")).contains(" 403 ");
    assertThat(ask("GET /api/runs", "", "Host: other.example:" + node.port())).contains(" 403 ");
    assertThat(ask("GET /api/runs", "", "Origin: http://" + node))
        .contains(" 200 ", "\"name\":\"r\"");
  }

  @Test
  void aGetChangesNothingWhateverItsHeadersSay() throws IOException {
    assertThat(ask("GET /api/runs?run=r", "", "X-HTTP-Method-Override: DELETE")).contains(" 400 ");
    assertThat(cluster.client.runs()).extracting(RunInfo::name).contains("r");
  }

  @Test
  void aQueryIsUtf8WhateverTheBodyIs() throws IOException {
    for (String charset : List.of("ISO-8859-1", "unheard-of")) {
      String type = "Content-Type: text/plain; charset=" + charset;
      assertThat(ask("POST /api/runs?run=caf%C3%A9+" + charset, "{}", type)).contains(" 204 ");
      assertThat(cluster.client.runs()).extracting(RunInfo::name).contains("café " + charset);
    }
  }

  @Test
  void textThatIsNoUnicodeIsRefused() throws IOException {
    for (String name : List.of("caf%E9", "caf%E9s", "caf%C3", "100%", "100%zz")) {
      assertThat(ask("POST /api/runs?run=" + name, "{}")).contains(" 400 ", "UTF-8");
      assertThat(ask("GET /api/detections?run=r&watch=" + name, "")).contains(" 400 ", "UTF-8");
    }
    assertThat(ask("POST /api/runs?run=half", "{\"hosts\":[\"\\ud800\"]}"))
        .contains(" 400 ", "surrogate");
  }

  @Test
  void servesMetrics() throws IOException {
    assertThat(ask("GET /metrics", ""))
        .contains(
            "cutwatch_node_up{node=\"" + node + "\"} 1.0",
            "cutwatch_watch_detections{run=\"r\",watch=\"held\"} 3.0",
            "cutwatch_host_connected{host=\"host\"} 1.0",
            "cutwatch_host_spool_bytes{",
            "cutwatch_node_disk_used_bytes{",
            "cutwatch_node_missing_copies{",
            "cutwatch_watch_lag_bytes{",
            "cutwatch_process_confirmed_bytes{");
  }

  @Test
  void aCounterOfDetectionsOutlivesItsRunsEnd() throws IOException {
    cluster.client.startRun("over", RunStart.watching(List.of(new WatchSpec("w", "up@a", null))));
    String counter = "cutwatch_detections_total{run=\"over\",watch=\"w\"} ";
    assertThat(ask("GET /metrics", "")).contains(counter + "0.0");
    try (Probe a = cluster.probe("over", "a")) {
      a.flag("up").set(true);
    }
    cluster.client.finishRun("over", RunFinish.of(List.of("a")));
    cluster.finalReport("over");
    assertThat(ask("GET /metrics", ""))
        .contains("# TYPE cutwatch_detections_total counter", counter + "1.0");
  }

  @Test
  void aLiveProcessHasALag() throws IOException {
    cluster.client.startRun("live", RunStart.watching(List.of()));
    try (Probe probe = cluster.probe("live", "b")) {
      probe.flag("up").set(true);
      Patience.eventually(
          "it is seen alive",
          () ->
              cluster.client.status().runs().stream()
                  .flatMap(run -> run.processes().stream())
                  .anyMatch(p -> p.name().equals("b") && p.lagMillis() != null));
      assertThat(ask("GET /metrics", ""))
          .containsPattern("cutwatch_process_lag_seconds.*process=\"b\"");
    }
  }

  @Test
  void statusCountsTheCheckersFiles() throws IOException {
    Files.write(cluster.directory(0).resolve("checkers/filler"), new byte[1 << 20]);
    assertThat(cluster.client.status().nodes().get(0).checkerDiskBytes())
        .isGreaterThanOrEqualTo(1 << 20);
  }

  @Test
  void aReportCanLeaveOutGaps() throws IOException {
    assertThat(ask("GET /api/report?run=r", "")).contains("run not finished");
    assertThat(ask("GET /api/report?run=r&gaps=0", ""))
        .contains("\"held\"")
        .doesNotContain("run not finished");
  }

  @Test
  void keepsASecondNodeOutOfItsDirectory() throws IOException {
    Path directory = cluster.directory(0);
    var second =
        new NodeConfig(
            FreePorts.forNodes(1).get(0), directory, NodeConfig.Start.RESTART, List.of(), null);
    assertThatThrownBy(() -> Node.start(second)).hasMessageContaining("another node is using");
    assertThat(
            PosixFilePermissions.toString(
                Files.getPosixFilePermissions(directory.resolve("store"))))
        .isEqualTo("rwx------");
  }

  @Test
  void anEmptyDirectoryDoesNotPassForARestart(@TempDir Path empty) {
    var config =
        new NodeConfig(
            FreePorts.forNodes(1).get(0), empty, NodeConfig.Start.RESTART, List.of(), null);
    assertThatThrownBy(() -> Node.start(config)).hasMessageContaining("holds no node");
  }

  @Test
  void withACredentialItServesOnlyItsHolders(@TempDir Path root) {
    Credential ours = CredentialGenerator.create(root.resolve("ours"));
    try (var secure = new TestCluster(root, 1, ours)) {
      assertThat(secure.client.runs()).isEmpty();
      for (Credential other :
          Arrays.asList(null, CredentialGenerator.create(root.resolve("theirs")))) {
        try (var stranger = new ClusterClient(secure.addresses, other, Duration.ZERO)) {
          assertThatThrownBy(stranger::runs)
              .isInstanceOf(BadInputException.class)
              .hasMessageContaining(
                  other == null ? "credential is missing" : "credential is wrong");
        }
      }
    }
  }

  private String ask(String request, String body, String... headers) throws IOException {
    try (Socket socket = send(request, body, headers)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  /** By hand, since HTTP clients refuse to set the headers that a browser sets. */
  private Socket send(String request, String body, String... headers) throws IOException {
    List<String> lines = new ArrayList<>(List.of(request + " HTTP/1.1", "Connection: close"));
    lines.addAll(List.of(headers));
    if (lines.stream().noneMatch(line -> line.startsWith("Host:"))) {
      lines.add("Host: " + node);
    }
    lines.add("Content-Length: " + body.length());
    var socket = new Socket(node.host(), node.port());
    socket
        .getOutputStream()
        .write((String.join("\r\n", lines) + "\r\n\r\n" + body).getBytes(UTF_8));
    return socket;
  }
}
