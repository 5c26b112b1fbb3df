package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.model.RunEnding;
import io.cutwatch.model.RunError;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.EmbeddedNode;
import io.cutwatch.node.Patience;
import io.cutwatch.probe.StampKind;
import io.cutwatch.probe.scripted.ScriptedProbe;
import io.cutwatch.report.ShivizExport;
import io.cutwatch.server.http.EmbeddedServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The page says of a run what {@code report} and {@code explain} do. */
@Timeout(180)
@Tag("slow")
class AgreeingPageTest {
  private static final long SECOND = 1_000_000;
  private static final WatchSpec CLASH =
      new WatchSpec("w", "up[$k]@$x AND up[$k]@$y", null, null, List.of(Map.of("k", "old")));

  private static Browser browser;
  private static EmbeddedNode node;
  private static EmbeddedServer server;

  @BeforeAll
  static void start(@TempDir Path root, @TempDir Path temporary) throws IOException {
    browser = new Browser(temporary);
    node = EmbeddedNode.scripted(root, unused -> LocalLedger.inMemory());
    server = new EmbeddedServer(node, 0, /* readOnly= */ true);
  }

  @AfterEach
  void theBrowserSawNoError() {
    assertThat(browser.errors()).isEmpty();
  }

  @AfterAll
  static void stop() throws IOException {
    if (browser != null) {
      browser.close();
      server.close();
      node.close();
    }
  }

  @Test
  void theListOfRunsHasEachJobsResult() {
    check("known", CLASH, clashOn("old"));
    check("unreached", new WatchSpec("w", "up[7]@a", null, "detected", null), clashOn("old"));
    check("stopped", CLASH, clashOn("old"));
    node.recordEnding("stopped", new RunEnding(List.of(), true));
    check("crashed", CLASH, clashOn("old"));
    node.recordEnding("crashed", new RunEnding(List.of(new RunError(RunError.PROGRAM, "")), false));

    open("run=known");

    browser.await("#runs [href='#run=known'] .badge.never-held", "passed");
    browser.await("#runs [href='#run=unreached'] .badge.detected", "failed");
    browser.await("#runs [href='#run=stopped'] .badge.incomplete", "incomplete");
    browser.await("#runs [href='#run=crashed'] .badge.detected", "failed");
  }

  @Test
  void aRunThatIsOpenedByItsLinkHasItsResultInWords() {
    check("missed", new WatchSpec("w", "up[7]@a", null, "detected", null), clashOn("old"));
    check("excused", CLASH, clashOn("old"));

    open("run=missed");
    browser.await("header.failed #health", "the run failed");
    browser.await("#watches .facts", "failed");

    open("run=excused");
    browser.await("header.good #health", "the run passed");
    browser.await("#watches .facts", "passed");
  }

  @Test
  void aSearchLeavesTheChosenIncident() {
    check("searched", CLASH, atIntervals(2));
    open("run=searched&detection=1&incident=1");
    browser.await("#found", "Incident 1:");
    String other = browser.text("#found code").contains("k0") ? "k1" : "k0";

    browser.type("#filter [name=key]", other + "\n");

    browser.await("#found code", other);
  }

  @Test
  void everyIncidentCanBeListedAndItsExplanationStaysInView() {
    check("many", CLASH, atIntervals(304));
    open("run=many");
    browser.await("#incidents h2", "304 incidents");

    for (int rows : new int[] {205, 304}) {
      browser.clickLink("More");
      Patience.eventually(rows + " rows", () -> browser.count("#incidents tbody tr") == rows);
    }

    String isInView = "document.querySelector('#explanation').offsetTop < innerHeight";
    assertThat(browser.evaluate(isInView)).isEqualTo(true);
  }

  @Test
  void aKnownDetectionIsMarkedAndHidesNoNewOne() {
    var held = new WatchSpec("w", "up[$k]@a", null, null, List.of(Map.of("k", "old*")));
    check("mixed", held, clashOn("old-1", "old-2", "old-3", "new"));

    open("run=mixed");

    browser.await("#explanation .title", "$k = new");
    browser.await("#found .badge", "known|known|known");
    browser.click("#found tr:has(.badge) a");
    browser.await("#explanation .title", "(known) of w: $k = old");
  }

  @Test
  void aDetectionLeadsToItsIncident() {
    check("incident", CLASH, clashOn("p", "q", "r"));
    open("run=incident&detection=3");
    browser.await("#explanation [href*='run=incident'][href*='incident=3']", "Its incident");

    browser.clickLink("Its incident");

    browser.await("#found", "Incident 1: 3 keys, between a and b");
  }

  @Test
  void aKeyWithOuterSpacesIsFound() {
    check("spaces", CLASH, clashOn("j", " k "));
    open("run=spaces");
    browser.await("#found [href*='run=spaces']", "2");

    browser.type("#filter [name=key]", " k \n");

    browser.await("#paging", "1 fits");
    assertThat(browser.text("#found code")).contains("\" k \"");
  }

  @Test
  void aSecondHoldIsDrawnAfterTheFirst() {
    check(
        "holds",
        new WatchSpec("twice-held", "AT LEAST 2 HOLDS up@*", null),
        (a, b) -> {
          for (int i = 0; i < 4; i++) {
            a.probe().flag("other").set(i % 2 == 0);
          }
          var first = a.probe().flag("up").hold();
          a.probe().flag("up").hold().close();
          first.close();
        });

    open("run=holds");

    browser.await("#explanation", "of twice-held");
    String isInOrder =
        """
        (([one, two]) => one.x.baseVal.value < two.x.baseVal.value)(
          document.querySelectorAll('.diagram rect.interval'))""";
    assertThat(browser.evaluate(isInOrder)).isEqualTo(true);
    assertThat(ShivizExport.of(node.explainDetection("holds", 1, List.of())))
        .doesNotContain("a_(2) {\"a_(2)\":1}");
  }

  @ParameterizedTest
  @ValueSource(longs = {0, -2 * SECOND, 2 * SECOND})
  void aMessageLeavesBeforeItsSenderDiesWhateverTheOthersClockSays(long offset) {
    String name = "outage" + offset;
    check(
        name,
        new WatchSpec(name, "NOT up@a AND NOT up@b FOR 20s", null),
        "another host",
        (a, b) -> {
          a.setWall(5 * SECOND);
          b.setWall(5 * SECOND + offset);
          a.probe().flag("up").set(true);
          b.probe().flag("up").set(true);
          b.probe().accept(a.probe().stamp());
          a.seal();
          b.probe().flag("up").set(false);
          b.setWall(60 * SECOND);
        });

    open("run=" + name);

    browser.await("#explanation", "of " + name);
    String leavesFirst =
        """
        (message => [...document.querySelectorAll('.diagram circle')].some(point =>
          point.textContent.startsWith('went down')
            && point.cx.baseVal.value > message.x1.baseVal.value))(
          document.querySelector('.diagram line.chain'))""";
    assertThat(browser.evaluate(leavesFirst)).isEqualTo(true);
    assertThat(browser.text("#explanation"))
        .contains(
            "held at least until",
            "Its death began its interval: a.",
            "raised up, before its interval");
  }

  @Test
  void aTakeoverBeforeTheDeathWasSeenIsANearMiss() {
    check(
        "takeover",
        new WatchSpec("w", "up[$k]@$x AND up[$k]@$y WHILE ALIVE", null),
        (a, b) -> {
          a.probe().keyedFlag("up").set("k", true);
          a.setWall(5 * SECOND);
          a.seal(5 * SECOND + 100_000);
          b.setWall(5 * SECOND + 50_000);
          b.probe().keyedFlag("up").set("k", true);
          b.setWall(9 * SECOND);
        });

    open("run=takeover&watch=w");

    browser.await("#explanation", "1 takeover assumed");
    assertThat(browser.text("#explanation")).contains("a exited or was killed");
  }

  @Test
  void aLinkToAnotherNodeKeepsTheProject() {
    browser.open("http://" + server.address() + "/?project=payments#run=r");

    Object link =
        browser.evaluate(
            """
            import('/page/header.js').then(({showHeader}) => {
              showHeader([{level: 'bad', title: '', advice: ''}], {
                access: {node: 'one:7400'}, status: {nodes: [{address: 'two:7400'}]}, isSilent: true});
              return document.querySelector('#health a').href;
            })""");

    assertThat(link).isEqualTo("http://two:7400/?project=payments#run=r");
  }

  private static BiConsumer<ScriptedProbe, ScriptedProbe> clashOn(String... keys) {
    return (a, b) -> {
      for (String key : keys) {
        a.probe().keyedFlag("up").set(key, true);
        b.probe().keyedFlag("up").set(key, true);
      }
    };
  }

  /** Clashes that are an hour apart, so that each is an incident. */
  private static BiConsumer<ScriptedProbe, ScriptedProbe> atIntervals(int count) {
    return (a, b) -> {
      for (int i = 0; i < count; i++) {
        a.setWall((1 + 3_600L * i) * SECOND);
        b.setWall((1 + 3_600L * i) * SECOND);
        clashOn("k" + i).accept(a, b);
      }
    };
  }

  private static void open(String place) {
    browser.open(server.address(), place);
  }

  private static void check(
      String run, WatchSpec watch, BiConsumer<ScriptedProbe, ScriptedProbe> program) {
    check(run, watch, "host", program);
  }

  private static void check(
      String run,
      WatchSpec watch,
      String hostOfB,
      BiConsumer<ScriptedProbe, ScriptedProbe> program) {
    var a = ScriptedProbe.openLive(run, "a", "host", 1, StampKind.DIRECT, SECOND);
    var b = ScriptedProbe.openLive(run, "b", hostOfB, 2, StampKind.DIRECT, SECOND);
    program.accept(a, b);
    node.startRun(run, new RunStart(List.of("a", "b"), List.of(), List.of(watch)));
    Map.of("a", a, "b", b)
        .forEach(
            (name, script) -> {
              script.probe().close();
              byte[] bytes = script.bytes();
              node.append(run, script.id(), name, bytes, 0, bytes.length, 0);
            });
    node.finishRun(run, RunFinish.of(null));
    assertThat(node.awaitVerdicts(run, Duration.ofMinutes(2))).isTrue();
  }
}
