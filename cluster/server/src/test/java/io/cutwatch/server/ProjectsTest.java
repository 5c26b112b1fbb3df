package io.cutwatch.server;

import static io.cutwatch.node.Patience.PATIENCE;
import static io.cutwatch.node.Patience.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.ClusterClient;
import io.cutwatch.api.Debugger;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunInfo;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.Verdict;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.shipper.Shipper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Teams on one cluster, whose hosts all have the same name. */
@Tag("slow")
class ProjectsTest extends HostFixture {
  private static final RunStart START = new RunStart(List.of("a", "b"), List.of(), List.of(SPLIT));

  @Test
  void aRunWaitsOnlyForTheHostsOfItsOwnProject() throws InterruptedException {
    ship("h", "pay", "pay");
    ship("h", "none");
    ship("h", "search", "search").close();
    try (Debugger pay = client("pay");
        Debugger search = client("search")) {
      pay.startRun(RUN, START);
      search.startRun("theirs", START);
      start("plain");
      ship("late", "search", "late").close();
      liveHarmlessly(RUN, "pay");
      liveHarmlessly("plain", "none");

      pay.finishRun(RUN, new RunFinish(null, List.of("h")));
      finish("plain");
      finish("theirs");

      assertThat(finalWatch(RUN).verdict()).isEqualTo(Verdict.NEVER_HELD);
      assertThat(finalWatch("plain").verdict()).isEqualTo(Verdict.NEVER_HELD);
      assertThat(pay.report(RUN, 0).hosts()).containsExactly("pay/h");
      search.abandon("theirs", new Abandon(Abandon.Kind.HOST, "late"));
      assertThat(search.runs())
          .singleElement()
          .extracting(RunInfo::awaitedHosts)
          .isEqualTo(List.of("search/h"));
    }
  }

  @Test
  void aHistoryThatIsDeletedUnderAnotherProjectsShipperIsAGap() throws Exception {
    ship("h", "spool").close();
    start(RUN);
    live(RUN, "spool", "b", true);
    new Spool(root.resolve("spool")).run(RUN).delete();
    try (Shipper unused = ship("h", "search", "spool")) {
      eventually("it has dealt with the marks", this::hasNoMarks);
    }

    liveHarmlessly(RUN, "other");
    ship("other", "other");
    ship("h", "spool");
    finish(RUN);
    assertLostOnlyThrough(finalWatch(RUN), "were deleted");
  }

  @Test
  void aProjectIsNotAdvisedToAbandonAnothersHistory() throws Exception {
    start(RUN);
    try (Shipper unused = ship("h", "spool")) {
      liveHarmlessly(RUN, "spool");
      finish(RUN);
      finalWatch(RUN);
      eventually("it is recorded", () -> !cluster.ledger(0).view().confirmedLengths(RUN).isEmpty());
    }
    cluster.stop(0);
    cluster.emptyStore(0);
    cluster.start(0, NodeConfig.Start.RESTART);

    eventually(
        "the loss is named", () -> cluster.client.status().toString().contains("abandon " + RUN));
    try (Debugger pay = client("pay")) {
      assertThat(pay.status().toString()).doesNotContain(RUN);
    }
  }

  @Test
  void aProjectListsAndChangesOnlyWhatIsItsOwn() throws Exception {
    ship("h", "search", "search").close();
    try (Debugger pay = client("pay");
        Debugger search = client("search")) {
      search.startRun("theirs", START);
      start("plain");

      assertThat(pay.runs()).isEmpty();
      assertThat(pay.status().toString() + metrics("?project=pay"))
          .doesNotContain("theirs", "plain", "search");
      assertThat(cluster.client.runs())
          .extracting(RunInfo::project)
          .containsExactly("search", null);
      for (String run : List.of("theirs", "plain")) {
        assertThatThrownBy(() -> pay.deleteRun(run))
            .hasMessageEndingWith("does not belong to project pay");
      }
      assertThatThrownBy(() -> pay.forgetHost("search/h")).hasMessageContaining("has no host");
      search.forgetHost("h");
      assertThat(cluster.client.status().hosts()).isEmpty();
    }
  }

  @ParameterizedTest
  @CsvSource({"'', h, saok", "pay, pay/h, saok", "pay, pay/h, theirs"})
  void aSpoolForARunThatItsProjectLacksIsAProblemUntilItIsGone(
      String project, String host, String misspelt) throws Exception {
    ship("h", project, "spool");
    try (Debugger own = client(project);
        Debugger search = client("search")) {
      search.startRun("theirs", START);
      own.startRun(RUN, START);
      live(misspelt, "spool", "a", true);

      eventually(
          "status names it",
          () -> String.valueOf(host(host).problem()).contains("Not shipping run " + misspelt));
      assertThat(metrics("")).containsPattern("host_problems\\{host=\"" + host + "\".*} 1.0");
      liveHarmlessly(RUN, "spool");
      finish(RUN);
      assertThat(finalWatch(RUN).verdict()).isEqualTo(Verdict.NEVER_HELD);
      assertThat(search.histories("theirs")).isEmpty();

      new Spool(root.resolve("spool")).run(misspelt).delete();
      eventually("the problem is over", () -> host(host).problem() == null);
    }
  }

  @Test
  void aRunThatStartsLateEndsTheProblemAndGetsTheSpools() throws InterruptedException {
    ship("h", "spool");
    liveHarmlessly(RUN, "spool");
    eventually("status names it", () -> host("h").problem() != null);

    start(RUN);

    awaitHistories(RUN, 2);
    eventually("the problem is over", () -> host("h").problem() == null);
  }

  @Test
  void thePageKeepsToAProject(@TempDir Path temporary) throws InterruptedException {
    ship("h", "pay", "pay");
    ship("h", "search", "search");
    live("misspelt", "search", "a", true);
    eventually("status names it", () -> host("search/h").problem() != null);
    try (var browser = new Browser(temporary);
        Debugger pay = client("pay")) {
      start("plain");
      pay.startRun(RUN, RunStart.watching(List.of()));

      browser.open(cluster.addresses.get(0), "run=" + RUN);
      browser.await("#health", "Keeping up");
      assertThat(browser.text("#runs")).contains("pay · ", "plain");
      browser.open("http://" + cluster.addresses.get(0) + "/?project=pay");
      browser.await("#cluster", "pay/h");
      browser.await("#runs", RUN);
      assertThat(browser.text("main")).doesNotContain("plain", "search/h");
    }
  }

  private Debugger client(String project) {
    return new ClusterClient(cluster.addresses, null, PATIENCE, project);
  }

  private String metrics(String query) throws IOException {
    return new String(
        new HttpNode(cluster.addresses.get(0), null).getBytes("/metrics" + query, PATIENCE), UTF_8);
  }
}
