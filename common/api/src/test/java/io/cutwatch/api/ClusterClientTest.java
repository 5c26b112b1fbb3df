package io.cutwatch.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.DetectionCodec;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The client's failover, against servers that fail in scripted ways. */
@Timeout(60)
class ClusterClientTest {
  private static final String READY = "{\"version\":1,\"members\":[]}";

  private final List<AutoCloseable> servers = new ArrayList<>();

  @AfterEach
  void stopServers() throws Exception {
    for (AutoCloseable server : servers) {
      server.close();
    }
  }

  @Test
  void repeatsAChangeUnderOneKeyAndSendsNoneToANodeThatIsNotReady() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    Address flaky =
        node(
            request -> {
              if (!request.getRequestURI().getPath().equals("/api/ready")) {
                keys.add(request.getRequestHeaders().getFirst(HttpNode.IDEMPOTENCY_KEY));
              }
              answer(
                  request,
                  keys.size() == 1 && request.getRequestMethod().equals("DELETE") ? 503 : 200,
                  READY);
            });
    Address cutOff = node(request -> answer(request, 503, "{\"error\":\"no majority\"}"));
    try (var client = new ClusterClient(List.of(pausedNode(), cutOff, flaky))) {
      client.deleteRun("r");
    }
    assertThat(keys).hasSize(2).containsOnly(keys.get(0));
  }

  @Test
  void saysWhyNoNodeCouldAnswer() throws IOException {
    Address cutOff = node(request -> answer(request, 503, "{\"error\":\"no majority\"}"));
    try (var client = new ClusterClient(List.of(cutOff), null, Duration.ZERO)) {
      assertThatThrownBy(client::runs)
          .isInstanceOf(DebuggerException.class)
          .hasMessageContaining(cutOff + ": no majority");
    }
  }

  @Test
  void deliversEachDetectionOnceAndInOrderFromStreamsThatBreak() throws Exception {
    int count = 20;
    HttpHandler breaksInTheFourthEvent =
        request -> {
          int after = after(request);
          if (isPage(request)) {
            answerPacked(request, List.of(reported(after + 1L)));
            return;
          }
          request.sendResponseHeaders(200, 0);
          try (var events = new DataOutputStream(request.getResponseBody())) {
            for (int id = after + 1; id <= Math.min(count, after + 3); id++) {
              PackedDetections.write(
                  events, id, "i", DetectionCodec.encode(reported(id).detection()));
            }
            var fourth = new ByteArrayOutputStream();
            PackedDetections.write(new DataOutputStream(fourth), after + 4L, "i", new byte[9]);
            events.write(fourth.toByteArray(), 0, fourth.size() - 1);
          }
        };
    var nodes = List.of(pausedNode(), node(breaksInTheFourthEvent), node(breaksInTheFourthEvent));
    BlockingQueue<Reported> seen = new LinkedBlockingQueue<>();
    try (var client = new ClusterClient(nodes)) {
      client.follow("r", 2, seen::add);
      for (int sequence = 3; sequence <= count; sequence++) {
        assertThat(seen.take()).isEqualTo(reported(sequence));
      }
    }
    assertThat(seen).isEmpty();
  }

  @Test
  void aSubscriberOutlivesTheOnlyNodeThatItWasGiven() throws Exception {
    Address joiner =
        node(
            request ->
                answerPacked(request, after(request) == 0 ? List.of(reported(1)) : List.of()));
    BlockingQueue<Reported> seen = new LinkedBlockingQueue<>();
    try (var client = new ClusterClient(List.of(nodeThatNames(self -> List.of(self, joiner))))) {
      client.follow("r", 0, seen::add);
      assertThat(seen.take()).isEqualTo(reported(1));
    }
  }

  @Test
  void soDoesAClientThatPolls() throws Exception {
    Address joiner =
        node(
            request -> {
              if (isPage(request)) {
                answerPacked(request, List.of(reported(1)));
              } else {
                answer(request, 200, READY);
              }
            });

    try (var client = new ClusterClient(List.of(nodeThatNames(self -> List.of(self, joiner))))) {
      assertThat(client.detections("r", null, 0, 1)).isEmpty();
      servers.remove(servers.size() - 1).close();
      assertThat(client.detections("r", null, 0, 1)).containsExactly(reported(1));
    }
  }

  @Test
  void learnsNoMembersThroughATunnel() throws IOException {
    Address stranger = pausedNode();
    Address tunnel = nodeThatNames(self -> List.of(stranger));
    var known = new KnownNodes(List.of(tunnel), address -> new HttpNode(address, null));
    known.learnFrom(known.list().get(0));
    assertThat(known.list()).map(HttpNode::toString).containsExactly(tunnel.toString());
  }

  /** Its streams end with no detection. */
  private Address nodeThatNames(Function<Address, List<Address>> members) throws IOException {
    return node(
        request -> {
          if (request.getRequestURI().getPath().equals("/api/ready")) {
            var self = new Address(Address.LOOPBACK, request.getLocalAddress().getPort());
            List<String> names = members.apply(self).stream().map(Address::toString).toList();
            answer(request, 200, Json.MAPPER.writeValueAsString(new Ready(1, names)));
          } else {
            answerPacked(request, List.of());
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void endsASubscriptionOnceARestoreHasTakenADeliveredDetectionBack(boolean replaced)
      throws IOException {
    var other =
        new Reported(
            1,
            new Detection(
                "other", "i", Map.of(), reported(1).detection().cut(), null, true, List.of()));
    List<Reported> restored = replaced ? List.of(other, reported(2)) : List.of();
    var hasDelivered = new AtomicBoolean();
    Address node =
        node(
            request ->
                answerPacked(
                    request, hasDelivered.getAndSet(true) ? restored : List.of(reported(1))));
    List<Reported> seen = new CopyOnWriteArrayList<>();
    try (var client = new ClusterClient(List.of(node))) {
      assertThat(client.follow("r", 0, seen::add).ended())
          .failsWithin(Duration.ofSeconds(20))
          .withThrowableThat()
          .withMessageContaining("restored");
    }
    assertThat(seen).containsExactly(reported(1));
  }

  @Test
  void endsASubscriptionThoughARestoreHasFoundTheLastDetectionAgain() throws IOException {
    var other = new Detection("other", "i", Map.of(), List.of(), null, true, List.of());
    List<Reported> before = List.of(reported(1), reported(2));
    List<Reported> restored = List.of(new Reported(1, other), reported(2));
    var hasDelivered = new AtomicBoolean();
    Address node =
        node(request -> answerPacked(request, hasDelivered.getAndSet(true) ? restored : before));
    try (var client = new ClusterClient(List.of(node))) {
      assertThat(client.follow("r", 0, each -> {}).ended())
          .failsWithin(Duration.ofSeconds(20))
          .withThrowableThat()
          .withMessageContaining("restored");
    }
  }

  @Test
  void triesAgainAfterTheErrorPageOfAServerThatIsStopping() throws IOException {
    var asked = new AtomicInteger();
    Address stopping =
        node(
            request -> {
              if (request.getRequestURI().getPath().equals("/api/runs")
                  && asked.getAndIncrement() == 0) {
                request.sendResponseHeaders(500, -1);
                request.close();
              } else {
                answer(
                    request,
                    200,
                    request.getRequestURI().getPath().equals("/api/runs") ? "[]" : READY);
              }
            });

    try (var client = new ClusterClient(List.of(stopping))) {
      assertThat(client.runs()).isEmpty();
    }
    assertThat(asked).hasValue(2);
  }

  @Test
  void endsASubscriptionToANodeOfAnEarlierRelease() throws IOException {
    Address earlier =
        node(
            request -> {
              request.getResponseHeaders().set("Content-Type", "text/event-stream");
              request.sendResponseHeaders(200, 0);
              request.close();
            });
    try (var client = new ClusterClient(List.of(earlier))) {
      assertThatThrownBy(client.follow("r", 0, detection -> {}).ended()::join)
          .hasMessageContaining("upgrade nodes and clients together");
    }
  }

  private static Reported reported(long sequence) {
    var entry =
        new CutEntry(
            "a",
            "00000000000a",
            1,
            1,
            2,
            Map.of("a", 1L),
            false,
            true,
            false,
            5L,
            null,
            "two\nlines",
            0);
    return new Reported(
        sequence, new Detection("w", "i", Map.of("k", "é"), List.of(entry), null, true, List.of()));
  }

  private Address node(HttpHandler handler) throws IOException {
    HttpServer server = HttpServer.create(new InetSocketAddress(Address.LOOPBACK, 0), 0);
    server.createContext("/", handler);
    server.start();
    servers.add(() -> server.stop(0));
    return new Address(Address.LOOPBACK, server.getAddress().getPort());
  }

  /** The kernel takes its connections, but nothing ever answers. */
  private Address pausedNode() throws IOException {
    var socket = new ServerSocket(0, 50, InetAddress.getByName(Address.LOOPBACK));
    servers.add(socket);
    return new Address(Address.LOOPBACK, socket.getLocalPort());
  }

  private static int after(HttpExchange request) {
    return Integer.parseInt(request.getRequestURI().getQuery().replaceAll(".*after=|&.*", ""));
  }

  private static boolean isPage(HttpExchange request) {
    return request.getRequestURI().getPath().equals("/api/detections");
  }

  private static void answerPacked(HttpExchange request, List<Reported> detections)
      throws IOException {
    request.sendResponseHeaders(200, 0);
    try (var out = new DataOutputStream(request.getResponseBody())) {
      for (Reported each : detections) {
        PackedDetections.write(out, each.sequence(), "i", DetectionCodec.encode(each.detection()));
      }
    }
  }

  private static void answer(HttpExchange request, int status, String body) throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    request.getResponseHeaders().add("Content-Type", "application/json");
    request.sendResponseHeaders(status, bytes.length);
    try (OutputStream out = request.getResponseBody()) {
      out.write(bytes);
    }
  }
}
