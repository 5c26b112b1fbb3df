package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Json;
import io.cutwatch.api.RunStart;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.BadInputException;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.os.Directories;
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
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an operator asks of a cluster, in situations that are easy to overlook. */
@Tag("slow")
class OperatorSurprisesTest extends LeaveFixture {
  private static final List<WatchSpec> WATCHES = List.of(new WatchSpec("w", "f@a", null));

  /** A StatefulSet restarts a node after any exit, with the arguments that it had. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  @Timeout(300)
  void aNodeThatHasLeftStaysOutWhenItsPodRestarts(boolean sawItsLeave) throws IOException {
    TestCluster cluster = cleanCluster(3);
    Address leaver = cluster.addresses.get(2);
    if (sawItsLeave) {
      cluster.client.removeMember(leaver);
      cluster.stop(2);
    } else {
      cluster.stop(2);
      cluster.client.removeMember(leaver);
    }

    Node restarted = cluster.start(2, Start.JOIN);

    assertThatThrownBy(restarted::awaitTermination).hasMessageContaining("it has left");
    cluster.ledger(0).barrier().join();
    assertThat(cluster.ledger(0).view().members()).hasSize(2);
    cluster.stop(2);
    Directories.deleteTree(cluster.directory(2));
    cluster.start(2, Start.JOIN);
    awaitClean(cluster.client, 3);
  }

  @Test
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
  void aNodeThatRestartsAloneStillListsItsPeers() {
    TestCluster cluster = cleanCluster(3);
    IntStream.range(0, 3).forEach(cluster::stop);
    cluster.start(0, Start.RESTART);

    assertThat(cluster.client.status().nodes()).hasSize(3);
  }

  @Test
  @ExpectedToFail(
      value = "a restarted node applies nothing of its log until it reaches a majority",
      withExceptions = AssertionError.class)
  void aNodeThatRestartsAloneStillListsItsRuns() {
    TestCluster cluster = cleanCluster(3);
    cluster.client.startRun(RUN, RunStart.watching(WATCHES));
    cluster.ledger(0).barrier().join();
    IntStream.range(0, 3).forEach(cluster::stop);
    cluster.start(0, Start.RESTART);

    assertThat(cluster.client.status().runs()).hasSize(1);
  }

  @Test
  void aRepeatedAcceptanceOfALossHasItsFirstOutcome() throws Exception {
    TestCluster cluster = cleanCluster(4);
    cluster.startShipper();
    cluster.client.startRun(RUN, RunStart.watching(WATCHES));
    confirmAHistory(cluster, false);
    cluster.stopShipper();
    cluster.stop(3);
    Address dead = cluster.addresses.get(3);
    HttpRequest leave = keyed(cluster, "DELETE", "/api/members?address=" + dead, "");
    assertThat(outcomeOf(leave).body()).contains("only copies");
    String shown = Json.MAPPER.writeValueAsString(cluster.client.shortage(dead));
    HttpRequest acceptance = keyed(cluster, "POST", "/api/shortage?address=" + dead, shown);
    assertThat(outcomeOf(acceptance).statusCode()).as("the first outcome").isEqualTo(204);
    cluster.client.removeMember(dead);

    assertThat(outcomeOf(acceptance).statusCode()).as("the repeat's outcome").isEqualTo(204);
    assertThat(outcomeOf(leave).body()).as("the refused leave's repeat").contains("only copies");
  }

  @Test
  void aShortageThatLacksAPartIsRefused() throws Exception {
    TestCluster cluster = cleanCluster(3);
    Address leaver = cluster.addresses.get(2);
    cluster.ledger(0).submit(new Command.BeginLeave(leaver.toString())).join();

    for (String body :
        List.of("{}", "{\"histories\":[null],\"hosts\":[]}", "{\"histories\":[{}],\"hosts\":[]}")) {
      HttpRequest acceptance = keyed(cluster, "POST", "/api/shortage?address=" + leaver, body);
      assertThat(outcomeOf(acceptance).statusCode()).as(body).isEqualTo(400);
    }
  }

  @Test
  void aRunWithFarTooManyNamedHostsIsRefused() {
    TestCluster cluster = cleanCluster(1);
    List<String> hosts = IntStream.range(0, 90_000).mapToObj(i -> "h" + i).toList();

    assertThatThrownBy(() -> cluster.client.startRun(RUN, new RunStart(null, hosts, List.of())))
        .isInstanceOf(BadInputException.class)
        .hasMessageContaining("hosts");

    cluster.client.startRun(RUN, new RunStart(null, hosts.subList(0, 10_000), List.of()));
    var oneMore = new RunStart(null, List.of("last"), List.of());
    assertThatThrownBy(() -> cluster.client.startRun(RUN, oneMore))
        .hasMessageContaining("at most 10000 hosts");
  }

  private TestCluster cleanCluster(int nodes) {
    TestCluster cluster = resources.add(new TestCluster(root, nodes, null));
    awaitClean(cluster.client, nodes);
    return cluster;
  }

  private static HttpRequest keyed(TestCluster cluster, String method, String target, String body) {
    return HttpRequest.newBuilder(URI.create("http://" + cluster.addresses.get(0) + target))
        .header("Content-Type", "application/json")
        .header("Idempotency-Key", UUID.randomUUID().toString())
        .method(method, HttpRequest.BodyPublishers.ofString(body))
        .build();
  }

  /** Repeats the request for as long as the node tells it to. */
  private static HttpResponse<String> outcomeOf(HttpRequest request)
      throws IOException, InterruptedException {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    HttpResponse<String> answer;
    do {
      answer = client.send(request, HttpResponse.BodyHandlers.ofString());
    } while (answer.statusCode() == 409 || answer.statusCode() == 503);
    return answer;
  }
}
