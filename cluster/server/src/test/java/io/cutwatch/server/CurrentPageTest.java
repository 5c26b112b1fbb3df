package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Abandon;
import io.cutwatch.api.HttpNode;
import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.RunEnding;
import io.cutwatch.model.RunError;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.node.exports.ExportFile;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.spool.Spool;
import io.cutwatch.server.http.EmbeddedServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The page shows nothing that is wrong or stale as if it were current. */
@Timeout(180)
@Tag("slow")
class CurrentPageTest {
  private static final WatchSpec HELD = new WatchSpec("held", "lock[$k]@a", null);
  private static final WatchSpec QUIET = new WatchSpec("quiet", "lock[9]@a", null);

  private static Browser browser;
  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path root, @TempDir Path temporary) throws InterruptedException {
    browser = new Browser(temporary);
    cluster = new TestCluster(root, 1, null);
    cluster.startShipper();
  }

  @AfterEach
  void theBrowserSawNoError() {
    assertThat(browser.errors()).isEmpty();
    browser.pointAt("h1");
  }

  @AfterAll
  static void stop() {
    if (browser != null) {
      browser.close();
    }
    if (cluster != null) {
      cluster.close();
    }
  }

  @Test
  void anAtMostWatchWithNoRosterDoesNotPassForOneThatHasNotHeld() {
    start("most", new WatchSpec("few", "AT MOST 1 lock[0]@*", null));
    hold("most", "a", 1);
    open("run=most&watch=few");
    browser.await("#health", "few cannot be decided without the roster");
    assertThat(browser.text("#watches .badge")).isEqualTo("incomplete");
  }

  @Test
  void anAllWatchWithNoRosterDoesNotPassForOneThatHasNotHeld() {
    start("all", new WatchSpec("stuck", "ALL lock[0]@*", null));
    hold("all", "a", 1);
    open("run=all&watch=stuck");
    browser.await("#health", "stuck cannot be decided without the roster");
    browser.await("#watches", "roster not known");
    assertThat(browser.text("#watches .badge")).isEqualTo("incomplete");
  }

  @Test
  void aWatchThatIsAddedAgainShowsItsOwnDetectionsAndMarksTheOld() {
    start("again", HELD);
    hold("again", "a", 2);
    open("run=again&watch=held");
    awaitRows("2|1");
    browser.evaluate(
        "Object.defineProperty(document, 'hidden', {value: true, configurable: true}).hidden");
    cluster.client.removeWatch("again", "held");
    cluster.client.addWatches("again", List.of(HELD));
    eventually("it is found again", () -> cluster.client.report("again", 0).lastSequence() == 4);
    browser.evaluate("delete document.hidden");

    awaitRows("4|3");
    browser.await("#explanation", "Detection 3 of held");
    browser.await("#runs [aria-current=true]", "2 detections");
    open("run=again");
    awaitRows("4|3|2|1");
    assertThat(browser.text("#found .badge")).isEqualTo("removed|removed");
  }

  @Test
  void aRemovedWatchsDetectionIsMarkedAndHasItsEnd() {
    start("removed", HELD);
    try (Probe a = cluster.probe("removed", "a")) {
      a.keyedFlag("lock").set(0, true);
      eventually("it is found", () -> cluster.client.report("removed", 0).lastSequence() == 1);
      a.keyedFlag("lock").set(0, false, "let go");
    }
    cluster.client.finishRun("removed", RunFinish.of(List.of("a")));
    cluster.finalReport("removed");
    open("run=removed&detection=1");
    browser.await("#explanation .words", "lowered lock[0] (let go)");

    cluster.client.removeWatch("removed", "held");

    browser.await("#explanation", "This watch has been removed");
    assertThat(browser.text("#explanation .words")).contains("(let go)").doesNotContain("open");
  }

  @Test
  void aTakeoverFromADeadHolderIsANearMiss() {
    start("takeover", new WatchSpec("both", "lock[$k]@$x AND lock[$k]@$y WHILE ALIVE", null));
    hold("takeover", "a", 1);
    open("run=takeover&watch=both");
    browser.await("#explanation", "No near miss");
    hold("takeover", "b", 1);
    cluster.client.finishRun("takeover", RunFinish.of(List.of("a", "b")));

    browser.await("#explanation", "a exited or was killed with its interval open");
    assertThat(browser.text("#explanation .diagram")).contains("was last alive");
  }

  @Test
  void aLiveRunStopsAdvisingToAbandonOnceThatIsDone() {
    var quiet = new WatchSpec("quiet", "lock[9]@a AND lock[9]@b", null);
    cluster.client.startRun("live", new RunStart(List.of("a", "b"), List.of(), List.of(quiet)));
    hold("live", "a", 1);
    open("run=live&watch=quiet");
    browser.await("#watches", "process has not appeared");
    browser.await("#explanation", "Refresh");
    browser.click("#explanation [data-action=refresh]");
    browser.await("#explanation", "abandon RUN --process");

    cluster.client.abandon("live", new Abandon(Abandon.Kind.PROCESS, "b"));

    browser.await("#explanation", "What was abandoned stays lost");
    assertThat(browser.text("#explanation")).doesNotContain("abandon RUN --process");
  }

  @Test
  void anOpenedExportShowsThatItsProgramFailed(@TempDir Path root) throws IOException {
    Path file = root.resolve("export");
    try (var node = EmbeddedNode.scripted(root.resolve("first"), unused -> LocalLedger.inMemory());
        var out = Files.newOutputStream(file)) {
      node.startRun("r", RunStart.watching(List.of(QUIET)));
      node.finishRun("r", RunFinish.of(null));
      node.recordEnding(
          "r", new RunEnding(List.of(new RunError(RunError.PROGRAM, "it crashed")), true));
      node.export("r", out);
    }
    try (var node =
            EmbeddedNode.opened(
                root.resolve("second"), new ExportFile(file), unused -> LocalLedger.inMemory());
        var server = new EmbeddedServer(node, 0, /* readOnly= */ true)) {
      browser.open(server.address(), "run=r");
      browser.await("#health", "Error: it crashed");
      browser.await("#cluster", "The run was cut short");
      open("");
    }
  }

  @Test
  void aKeyThatIsAlsoTheNameOfAProcessIsShown() {
    start("keys", new WatchSpec("both", "lock[$k]@$x AND lock[$k]@$y", null));
    hold("keys", "0", 2);
    hold("keys", "1", 2);
    open("run=keys");
    awaitRows("2|1");
    assertThat(browser.text("#found code")).contains("$k = 0", "$k = 1").doesNotContain("$x");
  }

  @Test
  void aDoubleClickRearmsOnce() {
    start("twice", HELD);
    open("run=twice&watch=held");
    // Each of these moves the button as it appears, from under the pointer.
    browser.await("#watches", "waits for a process to declare");
    browser.await("#watches", "Check the flag's spelling");
    browser.await("#watches", "Re-arm from now");
    browser.evaluate(
        """
        (window.rearms = 0, window.fetch = ((plain) => (url, options) =>
          (window.rearms += url.includes('rearm'), plain(url, options)))(window.fetch), true)""");
    browser.doubleClick("button[data-action=rearm]");
    browser.await("#watches", "since");
    assertThat(browser.evaluate("window.rearms")).isEqualTo(1L);
  }

  @Test
  void aStrangerAQuietWatchAndAnAbandonedProcessAreToldOfTruly() {
    var quiet = new WatchSpec("quiet", "lock[9]@a AND lock[9]@b", null);
    cluster.client.startRun(
        "small", new RunStart(List.of("a", "b"), List.of(), List.of(HELD, quiet)));
    hold("small", "a", 1);
    hold("small", "stranger", 1);
    open("run=small&watch=quiet");
    browser.await("#found", "This watch has no detection");
    browser.await("main", "Not on the roster: stranger");

    cluster.client.finishRun("small", RunFinish.of(null));
    cluster.finalReport("small");
    browser.await("#explanation", "process has not appeared");
    cluster.client.abandon("small", new Abandon(Abandon.Kind.PROCESS, "b"));
    browser.await("#explanation", "abandoned");
  }

  @Test
  void withNoMajorityAnotherWatchDoesNotShowTheLastOnesProof(@TempDir Path root) throws Exception {
    try (var pair = new TestCluster(root, 2, null)) {
      pair.startShipper();
      var other = new WatchSpec("other", "lock[9]@a", null);
      pair.client.startRun("r", RunStart.watching(List.of(HELD, other)));
      try (Probe a = pair.probe("r", "a")) {
        a.keyedFlag("lock").set(0, true);
      }
      browser.open(pair.addresses.get(0), "run=r&watch=held");
      browser.await("#explanation", "Detection 1 of held");
      awaitRows("1");
      pair.stop(1);
      browser.await("body.stale #explanation", "Detection 1 of held");

      browser.open(pair.addresses.get(0), "run=r&watch=other");

      browser.await("#explanation", "cannot show it now");
      browser.await("#found", "cannot show it now");
      open("");
    }
  }

  @Test
  void aShipperThatCannotReadASpoolIsNotKeepingUp(@TempDir Path root) throws Exception {
    try (var own = new TestCluster(root, 1, null)) {
      own.startShipper();
      own.client.startRun("r", RunStart.watching(List.of(QUIET)));
      try (Probe a = own.probe("r", "a")) {
        a.keyedFlag("lock").set(0, true);
      }
      browser.open(own.addresses.get(0), "run=r&watch=quiet");
      browser.await("#health", "Keeping up");
      browser.await("#watches .badge", "not so far");

      // Permissions would not stop root.
      Path unreadable =
          new Spool(root.resolve("spool"))
              .run("r")
              .directory()
              .resolve("0000000000000001-000000000001.spool");
      Files.createDirectory(unreadable);

      browser.await("#health", "Shipping fails on host");
      assertThat(browser.text("#health")).contains("Trouble with a spool");
      browser.await("#watches .badge", "not known");
      browser.await("#cluster .badge", "failing");
      assertThat(metricsOf(own)).contains("host_problems{host=\"host\"} 1.0");

      Files.delete(unreadable);
      browser.await("#health", "Keeping up");
      assertThat(metricsOf(own)).contains("host_problems{host=\"host\"} 0.0");
      open("");
    }
  }

  @Test
  void aWatchIsNotKnownWhileTheOnlyNodeCannotWrite() {
    start("full", QUIET);
    hold("full", "a", 1);
    open("run=full&watch=quiet");
    browser.await("#watches .badge", "not so far");
    browser.evaluate(
        """
        (window.plainFetch = window.fetch, window.fetch = async (url, options) => {
          const response = await plainFetch(url, options);
          if (!url.includes('api/status')) return response;
          const status = await response.json();
          status.nodes[0].problems = ['cannot write its log'];
          status.concerns = [{subject: 'node', level: 'late', title: 'cannot write its log', advice: ''}];
          return Response.json(status);
        }, true)""");
    try {
      browser.await("#health", "cannot write its log");
      browser.await("#watches .badge", "not known");
    } finally {
      browser.evaluate("(window.fetch = window.plainFetch, true)");
    }
    browser.await("#watches .badge", "not so far");
  }

  private static String metricsOf(TestCluster nodes) throws IOException {
    var node = new HttpNode(nodes.addresses.get(0), null);
    return new String(node.getBytes("/metrics", Duration.ofMinutes(1)), UTF_8);
  }

  private static void awaitRows(String sequences) {
    eventually(
        "the rows are " + sequences, () -> browser.text("#found .whole-row").equals(sequences));
  }

  private static void open(String place) {
    browser.open(cluster.addresses.get(0), place);
  }

  private static void start(String run, WatchSpec watch) {
    cluster.client.startRun(run, RunStart.watching(List.of(watch)));
  }

  private static void hold(String run, String process, int keys) {
    try (Probe probe = cluster.probe(run, process)) {
      for (int key = 0; key < keys; key++) {
        probe.keyedFlag("lock").set(key, true);
      }
    }
  }
}
