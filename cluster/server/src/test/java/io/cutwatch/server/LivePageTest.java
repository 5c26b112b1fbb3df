package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.Patience;
import io.cutwatch.probe.Probe;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.shipper.RecordedHistory;
import io.cutwatch.shipper.Shipper;
import io.cutwatch.wire.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** Uses the page as a person would. It leaves screenshots in target/screenshots. */
@Timeout(180)
@Isolated
@Tag("slow")
class LivePageTest {
  private static final String MARKUP = "<img src=x onerror=alert(1)>";
  private static final int WORKERS = 600;
  private static final int LOCKS = 10_000;

  private static final String NAMES_AS_DRAWN =
      "[...document.querySelectorAll('.names text')].map(text => text.firstChild.data)";
  private static final String ANY_CLIPPED =
      "[...document.querySelectorAll('.pair td')].some(td => td.scrollWidth > td.clientWidth)";

  private static Browser browser;
  private static TestCluster cluster;
  private static Address node;

  @BeforeAll
  static void start(@TempDir Path root, @TempDir Path temporary) throws InterruptedException {
    browser = new Browser(temporary);
    cluster = new TestCluster(root, 1, null);
    cluster.startShipper();
    node = cluster.addresses.get(0);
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
  void anIncidentLeadsToItsDetections() throws IOException {
    var clash =
        new WatchSpec(
            "clash", "lock[$k]@$x AND lock[$k]@$y", null, null, List.of(Map.of("x", "c")));
    cluster.client.startRun("incidents", RunStart.watching(List.of(clash)));
    try (Probe a = cluster.probe("incidents", "a");
        Probe b = cluster.probe("incidents", "b");
        Probe c = cluster.probe("incidents", "c")) {
      for (int key = 0; key < 40; key++) {
        a.keyedFlag("lock").set(key, true);
        (key % 10 == 0 ? b : c).keyedFlag("lock").set(key, true);
      }
    }

    browser.open(node, "run=incidents");
    browser.await("#incidents tbody tr:first-child", "4 keys, between a and b");
    browser.await("#incidents", "36 keys, between a and c");
    browser.await("#watches", "36 known");
    browser.click("#incidents tbody a");

    browser.await("#paging", "4 fit in 1–40");
    assertThat(browser.text("#found bdi")).contains("a", "b").doesNotContain("c");
    browser.await("#explanation", "Detection");
    browser.screenshot("incidents");
    browser.clickLink("Detections of all");
    browser.await("#paging", "31–40 of 40");
  }

  @Test
  void followsALiveRunFromANearMissToADetection() throws IOException {
    cluster.client.startRun("live", RunStart.watching(List.of()));
    browser.open(node, "run=live");
    browser.await("#pulse", "1 of 1 node up");
    browser.await("#watches", "No watch yet");
    addWatch("split-brain", "leader@east OR leader@west");
    browser.await("#add-error", "OR");
    addWatch("split-brain", "leader@east AND leader@west");
    browser.await("#watches", "no process has declared the flag leader");
    assertThat(browser.text("#add-error")).isEmpty();

    try (Probe east = cluster.probe("live", "east");
        Probe relay = cluster.probe("live", "relay");
        Probe west = cluster.probe("live", "west")) {
      east.flag("leader").set(true, "term 1");
      east.flag("leader").set(false);
      relay.accept(east.stamp());
      west.accept(relay.stamp());
      west.flag("leader").set(true, "term 2");
      Patience.eventually(
          "there is a near miss",
          () -> cluster.client.explainWatch("live", "split-brain").excerpt() != null);
      browser.click("button[data-action=refresh]");
      browser.await("#explanation", "relay sent a message, which west received");
      assertThat(browser.count(".diagram line.chain")).isEqualTo(2);
      browser.await("#watches .badge", "not so far");
      browser.screenshot("near-miss");

      east.flag("leader").set(true, "term 3");
      browser.await("#watches .badge", "detected");
      browser.await("#explanation", "Detection 1 of split-brain");
      assertThat(browser.text(".diagram .label")).contains("raised leader (term 3)");
      assertThat(browser.count(".diagram rect.interval")).isEqualTo(2);
      assertThat(browser.count(".diagram line.cut")).isEqualTo(1);
      browser.screenshot("detection");

      browser.click("button[data-action=rearm]");
      browser.await("#watches", "since");
      assertThat(cluster.client.watches("live").get(0).sinceMicros()).isNotNull();
    }
  }

  @Test
  void aRearmedWatchShowsANearMissUntilItIsDetectedAgain() {
    start("rearmed", new WatchSpec("clash", "up@a AND up@b", null));
    try (Probe a = cluster.probe("rearmed", "a");
        Probe b = cluster.probe("rearmed", "b")) {
      List.of(a, b).forEach(probe -> probe.flag("up").set(true));
      List.of(a, b).forEach(probe -> probe.flag("up").set(false));
      browser.open(node, "run=rearmed&watch=clash");
      browser.await("#explanation", "Detection 1 of clash");
      browser.click("button[data-action=rearm]");
      browser.await("#explanation", "No near miss");

      a.flag("up").set(true);
      a.flag("up").set(false);
      b.accept(a.stamp());
      b.flag("up").set(true, "after re-arming");
      Patience.eventually(
          "there is a near miss",
          () -> cluster.client.explainWatch("rearmed", "clash").excerpt() != null);
      browser.click("button[data-action=refresh]");
      browser.await("#explanation", "b raised up (after re-arming)");
      browser.clickLink("First detection");
      browser.await("#explanation", "Detection 1 of clash");
      browser.open(node, "run=rearmed&watch=clash");
      browser.await("#explanation", "A recent near miss");

      a.flag("up").set(true);
      browser.await("#explanation", "Detection 2 of clash");
    }
  }

  @Test
  void aBacklogIsNotTakenForKeepingUp() {
    browser.open(node, "");
    assertThat(judge(0, true, false, "")).isEqualTo("good: Keeping up");
    assertThat(judge(0, true, true, "")).isEqualTo("late: Checking is behind by 1 KiB");
    assertThat(judge(9 << 20, false, false, "")).isEqualTo("late: Shipping is behind on h");
    assertThat(judge(0, false, false, "a checker")).isEqualTo("late: No checker yet for w");
  }

  /** What the page makes of a status that only a heavy load would bring about. */
  private static Object judge(int spoolBytes, boolean oneBehind, boolean twoBehind, String wait) {
    return browser.evaluate(
        """
        import('/page/health.js').then(({concernsOf}) => {
          const node = (behind) =>
            ({up: true, problems: [], jobs: [{run: 'r', part: 'whole', behind}]});
          const [worst] = concernsOf({
            run: {awaited_hosts: ['h']},
            report: {run: 'r', watches: []},
            status: {
              hosts: [{name: 'h', connected: true, spool_bytes: %d}],
              concerns: [],
              nodes: [node(%b), node(%b)],
              runs: [{name: 'r', watches: [{name: 'w', lag_bytes: 1024, waiting_for: '%s'}]}]}});
          return `${worst.level}: ${worst.title}`;
        })"""
            .formatted(spoolBytes, oneBehind, twoBehind, wait));
  }

  @Test
  void aLinkToARemovedWatchShowsNoOther() {
    start("removed", new WatchSpec("gone", "up@a", null), new WatchSpec("other", "up@a", null));
    try (Probe a = cluster.probe("removed", "a")) {
      a.flag("up").set(true);
    }
    browser.open(node, "run=removed&watch=gone");
    browser.await("#explanation", "of gone");
    cluster.client.removeWatch("removed", "gone");
    browser.await("#explanation", "This run has no watch gone");
    browser.await("#found", "no such watch");
  }

  @Test
  void aClickInAGrowingListOpensTheRowThatWasPointedAt() {
    start("moving", new WatchSpec("held", "lock[$k]@a", null));
    try (Probe a = cluster.probe("moving", "a")) {
      IntStream.range(0, 20).forEach(key -> a.keyedFlag("lock").set(key, true));
      browser.open(node, "run=moving");
      browser.await("#paging", "11–20 of 20");
      browser.await("#explanation", "Detection 1 of held");
      browser.pointAt("#found tbody tr:nth-child(3)");
      IntStream.range(20, 25).forEach(key -> a.keyedFlag("lock").set(key, true));
      browser.await("#paging", "11–20 of 25");
      browser.clickWherePointing();
      browser.await("#explanation", "Detection 18 of held");
      browser.pointAt("h1");
      browser.await("#paging", "16–25 of 25");
    }
  }

  @Test
  void detectionsAreFilteredAndPodsAreToldApart() throws IOException {
    String pod = "payments-settlement-coordinator-7d9f8b6c5d-";
    start(
        "pods",
        new WatchSpec("double", "lock[$k]@$a AND lock[$k]@$b", null),
        new WatchSpec("seven", "lock[7]@" + pod + "x2k4p", null));
    try (Probe one = cluster.probe("pods", pod + "x2k4p");
        Probe two = cluster.probe("pods", pod + "x2k4q");
        Probe rare = cluster.probe("pods", pod + "zz9zz")) {
      List.of(one, rare).forEach(probe -> probe.keyedFlag("lock").set("07", true));
      for (Probe probe : List.of(one, two)) {
        IntStream.range(0, 30).forEach(key -> probe.keyedFlag("lock").set(key, true));
      }
      browser.open(node, "run=pods");
      browser.await("#paging", "of 32");
      browser.type("#filter [name=key]", "7\n");
      browser.await("#paging", "2 fit in 1–32");
      browser.click("#filter option[value=double]");
      browser.await("#paging", "1 fits in 1–31");
      browser.click("#found tbody tr");
      browser.await("#explanation", "$k = 7,");
      assertThat(browser.evaluate(NAMES_AS_DRAWN).toString()).contains("-x2k4p", "-x2k4q");
      assertThat(browser.evaluate(ANY_CLIPPED)).isEqualTo(false);
      browser.screenshot("pods");

      browser.open(node, "run=pods&with=*zz9zz");
      browser.await("#paging", "1 fits in 1–32");
      assertThat(browser.text("#found")).contains("$k = 07", pod + "zz9zz");
      browser.pointAt("h1");
      List.of(two, rare).forEach(probe -> probe.keyedFlag("lock").set("new", true));
      browser.await("#paging", "2 fit in 1–33");
      browser.type("#filter [name=with]", "nobody\n");
      browser.await("#found", "No detection fits");
    }
  }

  @Test
  void usersTextStaysText() {
    String quoted = '"' + MARKUP + '"';
    var watch = new WatchSpec(MARKUP, quoted + "[$k]@" + quoted + " AND up@b", null);
    cluster.client.startRun(MARKUP, RunStart.watching(List.of(watch)));
    try (Probe a = cluster.probe(MARKUP, MARKUP);
        Probe b = cluster.probe(MARKUP, "b")) {
      a.keyedFlag(MARKUP).set(MARKUP, true, MARKUP);
      b.flag("up").set(true);
      browser.open(node, "run=absent");
      browser.await("#health", "there is no run");
      browser.await("#runs", MARKUP);
      browser.clickLink(MARKUP);
      for (String part : List.of("#watches", "#detections", ".words", ".diagram")) {
        browser.await(part, MARKUP);
      }
      assertThat(browser.count("main img")).isZero();
    }
  }

  @Test
  void staysSmallWithSixHundredProcessesAndTenThousandDetections() throws IOException {
    check(
        "wide",
        workersThatAllEndUpWaiting(),
        new WatchSpec("all-stuck", "ALL waiting@worker-*", null),
        new WatchSpec("double-lock", "lock[$k]@$a AND lock[$k]@$b", null));
    browser.open(node, "run=wide&watch=double-lock");
    browser.await("#detections", "9,991–10,000 of 10,000");
    browser.clickLink("Older");
    browser.await("#detections", "9,981–9,990 of 10,000");
    String number = browser.text("#detections tbody tr:first-child a").replace(",", "");
    browser.click("#detections tbody tr:first-child a");
    browser.await("#explanation", "Detection " + number + " of double-lock");
    assertThat(browser.count("*")).isLessThan(1_000);
    browser.open(node, "run=wide&key=3");
    browser.await("#paging", "1 fits in 1–10,001");
    browser.evaluate("scrollTo(0, 1e6) ?? ''");
    assertThat(browser.evaluate("document.querySelector('header').getBoundingClientRect().top"))
        .isEqualTo(0L);
    assertThat(browser.text("header")).contains("wide");

    browser.clickLink("all-stuck");
    browser.await("#explanation", "3 of the cut's 600 processes");
    assertThat(browser.count(".overview rect")).isEqualTo(WORKERS);
    assertThat(browser.count(".diagram rect.interval")).isGreaterThanOrEqualTo(3);
    browser.screenshot("wide");
    browser.activate(".overview a[href*='worker-123']");
    browser.await(".names", "worker-123");
    browser.press(".overview label select", "worker-599");
    browser.await(".names", "worker-599");
  }

  private static void start(String run, WatchSpec... watches) {
    cluster.client.startRun(run, RunStart.watching(List.of(watches)));
  }

  private static void addWatch(String name, String condition) {
    browser.type("#add-watch input", name);
    browser.type("#add-watch textarea", condition);
    browser.click("#add-watch button");
  }

  /** They talk at random, stop one by one, and later resume. Two hold the same locks throughout. */
  private static List<RecordedHistory> workersThatAllEndUpWaiting() {
    var random = new Random(1);
    List<ScriptedProbe> scripts =
        IntStream.range(0, WORKERS)
            .mapToObj(i -> ScriptedProbe.open("wide", "worker-" + i, i + 1, StampKind.DIRECT))
            .toList();
    List<Probe> workers = new ArrayList<>(scripts.stream().map(ScriptedProbe::probe).toList());
    for (Probe holder : workers.subList(0, 2)) {
      IntStream.range(0, LOCKS).forEach(key -> holder.keyedFlag("lock").set(key, true));
    }
    Runnable talk =
        () ->
            workers
                .get(random.nextInt(WORKERS))
                .accept(workers.get(random.nextInt(WORKERS)).stamp());
    IntStream.range(0, 20 * WORKERS).forEach(i -> talk.run());
    for (boolean waiting : new boolean[] {true, false}) {
      Collections.shuffle(workers, random);
      for (Probe worker : workers) {
        worker.flag("waiting").set(waiting);
        IntStream.range(0, 10).forEach(i -> talk.run());
      }
    }
    workers.forEach(Probe::close);
    return IntStream.range(0, WORKERS)
        .mapToObj(i -> new RecordedHistory(i + 1, "worker-" + i, scripts.get(i).bytes()))
        .toList();
  }

  private static void check(String run, List<RecordedHistory> histories, WatchSpec... watches) {
    List<String> roster = histories.stream().map(RecordedHistory::process).toList();
    long total = histories.stream().mapToLong(history -> history.bytes().length).sum();
    cluster.client.startRun(run, RunStart.onlyOn("recorder", roster, List.of(watches)));
    Shipper shipper = Shipper.ofRecorded("recorder", List.of(node.store()), null, run, histories);
    try (shipper) {
      Patience.eventually(
          "all is confirmed",
          () ->
              cluster.client.histories(run).stream().mapToLong(StoredHistory::length).sum()
                  == total);
      cluster.client.finishRun(run, RunFinish.of(null));
      awaitVerdictsWhileDetectionsCome(run);
    }
  }

  /** Ten thousand detections take as long as the machine is busy, so only a stall fails. */
  private static void awaitVerdictsWhileDetectionsCome(String run) {
    long before = 0;
    while (!cluster.client.awaitVerdicts(run, Patience.PATIENCE)) {
      long found = cluster.client.report(run, 0).lastSequence();
      assertThat(found).as("detections, after a wait for the verdicts").isGreaterThan(before);
      before = found;
    }
  }
}
