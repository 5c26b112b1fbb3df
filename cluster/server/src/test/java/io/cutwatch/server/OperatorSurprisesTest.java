package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Json;
import io.cutwatch.api.RunStart;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.server.NodeConfig.Start;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.shipper.ShipperConfig;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Open bugs in what an operator asks of a cluster. */
@Tag("slow")
class OperatorSurprisesTest extends LeaveFixture {
  private static final List<WatchSpec> WATCHES = List.of(new WatchSpec("w", "f@a", null));

  /** A StatefulSet restarts a node after any exit, with the arguments that it had. */
  @Test
  @ExpectedToFail(
      value = "any node with the order to join is added, even if its directory has left",
      withExceptions = AssertionError.class)
  void aNodeThatHasLeftStaysOutWhenItsPodRestarts() {
    TestCluster cluster = cleanCluster(3);
    Address leaver = cluster.addresses.get(2);
    cluster.client.removeMember(leaver);
    eventually("it is out", () -> cluster.ledger(0).view().members().size() == 2);
    cluster.stop(2);

    Node restarted = cluster.start(2, Start.JOIN);
    eventually("it has started", restarted::isInTouch);

    assertThat(restarted.ledger().view().members()).hasSize(2);
  }

  @Test
  @ExpectedToFail(
      value = "a named host counts as a silent shipper even after it has delivered everything",
      withExceptions = AssertionError.class)
  void aNamedHostThatHasRetiredHoldsUpNoLeave() throws Exception {
    TestCluster cluster = cleanCluster(4);
    List<Address> stores = cluster.addresses.stream().map(Address::store).toList();
    try (var shipper =
        Shipper.start(new ShipperConfig("host", root.resolve("spool"), stores, null, null))) {
      assertThat(shipper.awaitReady(PATIENCE)).isTrue();
      cluster.client.startRun(RUN, new RunStart(null, List.of("host"), WATCHES));
      confirmAHistory(cluster, false);
      assertThat(shipper.retire(PATIENCE)).isTrue();
    }
    cluster.stop(3);

    assertThatCode(() -> cluster.client.removeMember(cluster.addresses.get(3)))
        .doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "a restarted node applies nothing of its ledger until it reaches a majority",
      withExceptions = AssertionError.class)
  void aNodeThatRestartsAloneStillListsItsPeers() {
    TestCluster cluster = cleanCluster(3);
    IntStream.range(0, 3).forEach(cluster::stop);
    cluster.start(0, Start.RESTART);

    assertThat(cluster.client.status().nodes()).hasSize(3);
  }

  @Test
  @ExpectedToFail(
      value = "the acceptance of a loss stores no outcome under its request's key",
      withExceptions = AssertionError.class)
  void aRepeatedAcceptanceOfALossHasItsFirstOutcome() throws Exception {
    TestCluster cluster = cleanCluster(4);
    cluster.startShipper();
    cluster.client.startRun(RUN, RunStart.watching(WATCHES));
    confirmAHistory(cluster, false);
    cluster.stopShipper();
    cluster.stop(3);
    Address dead = cluster.addresses.get(3);
    assertThatThrownBy(() -> cluster.client.removeMember(dead)).hasMessageContaining("only copies");
    String shown = Json.MAPPER.writeValueAsString(cluster.client.shortage(dead));
    HttpRequest acceptance =
        HttpRequest.newBuilder(
                URI.create("http://" + cluster.addresses.get(0) + "/api/shortage?address=" + dead))
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", UUID.randomUUID().toString())
            .POST(HttpRequest.BodyPublishers.ofString(shown))
            .build();
    assertThat(statusOf(acceptance)).as("the first outcome").isEqualTo(204);
    cluster.client.removeMember(dead);

    assertThat(statusOf(acceptance)).as("the repeat's outcome").isEqualTo(204);
  }

  @Test
  @ExpectedToFail(
      value = "nothing limits a run's named hosts, and each is a gap of every watch in a report",
      withExceptions = AssertionError.class)
  void aRunWithFarTooManyNamedHostsIsRefused() {
    TestCluster cluster = cleanCluster(1);
    List<String> hosts = IntStream.range(0, 90_000).mapToObj(i -> "h" + i).toList();

    assertThatThrownBy(() -> cluster.client.startRun(RUN, new RunStart(null, hosts, List.of())))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("hosts");
  }

  private TestCluster cleanCluster(int nodes) {
    TestCluster cluster = resources.add(new TestCluster(root, nodes, null));
    awaitClean(cluster.client, nodes);
    return cluster;
  }

  private static int statusOf(HttpRequest request) throws IOException, InterruptedException {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode();
  }
}
