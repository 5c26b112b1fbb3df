package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.Result;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.api.Verdict;
import io.cutwatch.ledger.Command;
import io.cutwatch.model.Gap;
import io.cutwatch.model.HistoryIds;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import io.cutwatch.shipper.Shipper;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** What a user gives up is final, so it must be no more than what is missing. */
@Tag("slow")
class AbandoningTest extends HostFixture {
  private static final String ABANDON_A = "{\"kind\": \"process\", \"name\": \"a\"}";

  @Test
  void aRepeatedRequestAbandonsNothingMore() throws Exception {
    start(RUN);
    long first = loseWithItsHost("first");
    assertThat(send("POST", "/api/abandon?run=" + RUN, ABANDON_A)).isEqualTo(204);
    loseWithItsHost("second");

    assertThat(send("POST", "/api/abandon?run=" + RUN, ABANDON_A)).isEqualTo(204);

    assertThat(lostHistories()).containsExactly(first);
  }

  @Test
  void aRepeatedForgettingHasTheFirstOutcomeThoughTheShipperIsBack() throws Exception {
    ship("h", "spool").close();
    eventually("it is away", () -> !host("h").connected());
    assertThat(send("DELETE", "/api/hosts?host=h", "")).isEqualTo(204);
    ship("h", "spool");

    assertThat(send("DELETE", "/api/hosts?host=h", "")).isEqualTo(204);

    assertThat(cluster.ledger(0).view().hosts()).hasSize(1);
  }

  @Test
  void aRepeatedFinishIsRefusedAgainThoughItsObstacleIsGone() throws Exception {
    cluster.client.startRun(RUN, RunStart.watching(List.of(SPLIT)));
    String withoutB = "{\"roster\": [\"a\"]}";
    assertThat(send("POST", "/api/finish?run=" + RUN, withoutB)).isEqualTo(400);

    cluster.client.removeWatch(RUN, SPLIT.name());

    assertThat(send("POST", "/api/finish?run=" + RUN, withoutB)).isEqualTo(400);
    assertThat(cluster.run(RUN).facts().finished()).isFalse();
  }

  @Test
  void aHistoryThatWasCheckedAndThenLostCanBeAbandoned() throws Exception {
    Shipper shipper = ship("h", "spool");
    start(RUN);
    liveHarmlessly(RUN, "spool");
    finish(RUN);
    assertThat(finalWatch(RUN).gaps()).isEmpty();
    eventually(
        "the lengths are recorded",
        () -> cluster.ledger(0).view().confirmedLengths(RUN).size() == 2);
    shipper.close();
    List<StoredHistory> histories = cluster.client.histories(RUN);
    cluster.stop(0);
    cluster.emptyStore(0);
    cluster.start(0, NodeConfig.Start.RESTART);

    eventually(
        "the list of runs agrees",
        () -> cluster.client.runs().get(0).result() == Result.INCOMPLETE);
    assertThat(cluster.client.runs().get(0).verdict()).isEqualTo(Verdict.INCOMPLETE);
    var reported = cluster.client.report(RUN, 0).watches().get(0);
    assertThat(reported.verdict()).isEqualTo(Verdict.INCOMPLETE);
    assertThat(reported.result()).isEqualTo(Result.INCOMPLETE);
    assertThat(reported.gaps())
        .extracting(Gap::history)
        .containsExactlyInAnyOrderElementsOf(
            histories.stream().map(StoredHistory::history).toList());

    histories.forEach(
        lost -> cluster.client.abandon(RUN, new Abandon(Abandon.Kind.HISTORY, lost.history())));

    assertThat(lostHistories()).hasSize(2);
    eventually("all is well", () -> cluster.client.status().nodes().get(0).problems().isEmpty());
    assertThat(finalWatch(RUN).gaps()).hasSize(2);
  }

  @Test
  void aProcessKeepsTheHistoriesThatItHasOnHealthyHosts() throws Exception {
    start(RUN);
    long lost = loseWithItsHost("lost");
    live(RUN, "ended", "a", true);
    assertThat(ship("ended", "ended").retire(PATIENCE)).isTrue();
    ship("alive", "alive");
    try (Probe unused = open(RUN, "alive", "a")) {
      awaitHistories(RUN, 3);

      cluster.client.abandon(RUN, new Abandon(Abandon.Kind.PROCESS, "a"));
    }

    assertThat(lostHistories()).containsExactly(lost);
  }

  @Test
  void aProcessKeepsAWholeHistoryThatHasBeenTrimmed() throws Exception {
    var start =
        new RunStart(List.of("a"), List.of(), List.of(new WatchSpec("w", "leader@a", null)));
    cluster.client.startRun(RUN, start.retaining(Duration.ofSeconds(1)));
    Shipper shipper = ship("ended", "ended");
    try (Probe probe = open(RUN, "ended", "a")) {
      probe.flag("leader").set(true);
      eventually(
          "history is trimmed",
          () -> {
            for (int change = 0; change < 1_000; change++) {
              probe.flag("busy").set(change % 2 == 0);
            }
            return !cluster.client.preludes(RUN).isEmpty();
          });
    }
    assertThat(shipper.retire(PATIENCE)).isTrue();
    long lost = loseWithItsHost("lost");

    cluster.client.abandon(RUN, new Abandon(Abandon.Kind.PROCESS, "a"));

    assertThat(lostHistories()).containsExactly(lost);
  }

  @Test
  void theProcessesSeenIncludeThoseOfWhichNothingIsStored() throws Exception {
    ship("h", "spool");
    start(RUN);
    live(RUN, "spool", "stored", false);
    awaitHistories(RUN, 1);
    var listed = List.of(new RunFacts.Listed(1, "listed", 10, 0));
    cluster.ledger(0).submit(new Command.ListHistories(RUN, "far", listed, false)).join();
    var lost = List.of(new RunFacts.Loss(2L, "rebooted", "why"), new RunFacts.Loss(3L, "?", "why"));
    cluster.ledger(0).submit(new Command.LoseAll(RUN, lost)).join();
    cluster.client.abandon(RUN, new Abandon(Abandon.Kind.HOST, "h"));

    assertThat(cluster.client.processes(RUN)).containsExactly("listed", "rebooted", "stored");
  }

  @Test
  void theProcessesSeenAreNoRosterOnceAHostWillNeverListItsOwn() throws Exception {
    ship("h", "spool");
    start(RUN);
    live(RUN, "spool", "stored", false);
    awaitHistories(RUN, 1);
    assertThat(cluster.client.seenRoster(RUN)).containsExactly("stored");

    cluster.client.abandon(RUN, new Abandon(Abandon.Kind.HOST, "h"));
    assertThatThrownBy(() -> cluster.client.seenRoster(RUN))
        .hasMessageContaining("some may be unknown: host \"h\"");
  }

  /** Starts process "a" on a host that then goes away. Returns its history. */
  private long loseWithItsHost(String host) throws InterruptedException {
    List<Long> before = histories();
    Shipper shipper = ship(host, host);
    try (Probe unused = open(RUN, host, "a")) {
      awaitHistories(RUN, before.size() + 1);
      shipper.close();
    }
    return histories().stream().filter(id -> !before.contains(id)).findAny().orElseThrow();
  }

  private List<Long> histories() {
    return cluster.client.histories(RUN).stream().map(h -> HistoryIds.parse(h.history())).toList();
  }

  private List<Long> lostHistories() {
    return cluster.run(RUN).facts().losses().stream().map(RunFacts.Loss::history).toList();
  }

  /** Always with the same key. */
  private int send(String method, String target, String body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + cluster.addresses.get(0) + target))
            .method(method, HttpRequest.BodyPublishers.ofString(body))
            .header("Content-Type", "application/json")
            .header("Idempotency-Key", "once")
            .build();
    return HttpClient.newHttpClient()
        .send(request, HttpResponse.BodyHandlers.discarding())
        .statusCode();
  }
}
