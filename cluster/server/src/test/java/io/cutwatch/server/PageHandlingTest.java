package io.cutwatch.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.RunFinish;
import io.cutwatch.api.RunStart;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

/** The page in a narrow window, with slips of the hand and requests that fail. */
@Timeout(180)
@Isolated
@Tag("slow")
class PageHandlingTest {
  private static final WatchSpec LOCK = new WatchSpec("lock", "lock[$k]@$a AND lock[$k]@$b", null);

  private static Browser browser;
  private static TestCluster cluster;

  @BeforeAll
  static void start(@TempDir Path root, @TempDir Path temporary) throws InterruptedException {
    browser = new Browser(temporary, "--window-size=600,1100");
    cluster = new TestCluster(root, 1, null);
    cluster.startShipper();
  }

  @AfterEach
  void theBrowserSawNoError() {
    assertThat(browser.errors()).isEmpty();
    browser.open("about:blank");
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
  void theListOfRunsHasVerdictsAndCanBeSearched() {
    overlap("monday", "a", "b");
    cluster.client.startRun("tuesday", new RunStart(List.of("a", "b"), List.of(), List.of(LOCK)));
    cluster.client.finishRun("tuesday", RunFinish.of(null));
    open("run=monday");
    browser.await("#runs", "tuesdayincomplete");

    browser.type("#run-search", "Incomplete ");
    assertThat(browser.text("#runs .name")).isEqualTo("tuesday");
  }

  @Test
  void wideNamesStayReadable() {
    String wide = "結算服務".repeat(6);
    overlap("wide", wide + "-" + "a".repeat(40), "b".repeat(40) + wide);
    open("run=wide");
    browser.await(".names", "結算");

    assertThat(browser.evaluate(any(".names text", "each.getBBox().x < 0"))).isEqualTo(false);
    assertThat(browser.count(".words td.long")).isPositive();
    assertThat(browser.evaluate(any(".words td.long", "each.clientWidth < 100"))).isEqualTo(false);
  }

  @Test
  void aPastedFilterIsTrimmedAndOutlastsTheChoiceOfAWatch() {
    overlap("filtered", "a", "b");
    open("run=filtered");
    browser.await("#paging", "1–1 of 1");
    browser.type("#filter [name=with]", "a \n");
    browser.await("#paging", "1 fits");

    browser.click("#watches a");
    browser.await("#watches [aria-current]", "lock");
    assertThat(browser.evaluate("location.hash")).asString().contains("with=a");
  }

  @Test
  void whileRequestsFailOldRowsAreDimmedAndThenAllIsAskedAgain() {
    overlap("first", "a", "b");
    overlap("second", "east", "west");
    open("run=first");
    browser.await("#found", "$k = 1");
    wrapFetch(
        "window.broken && /search|explain/.test(url) ? Promise.resolve(new Response('', {status: 503})) : plain(url, options)");
    browser.evaluate("window.broken = true");
    open("run=second&detection=1");
    browser.await("#found[aria-busy=true]", "$k = 1");
    browser.await("#explanation", "503");

    browser.evaluate("window.broken = false");
    browser.await("#found[aria-busy=false]", "west");
    browser.await("#explanation .names", "west");
  }

  @Test
  void aTapDoesNotHoldTheList() {
    overlap("tapped", "a", "b");
    open("run=tapped");
    browser.await("#explanation", "Detection 1");
    browser.await("#found", "$k = 1");
    browser.pointAt("#found tbody tr");
    browser.evaluate(
        "document.dispatchEvent(new PointerEvent('pointerdown', {pointerType: 'touch'}))");
    hold("tapped", "c");

    browser.await("#paging", "1–3 of 3");
  }

  @Test
  void enterTwiceRearmsOnce() {
    overlap("pressed", "a", "b");
    open("run=pressed&watch=lock");
    browser.await("#watches", "Re-arm from now");
    String press = "document.querySelector('button[data-action=rearm]').click()";
    browser.evaluate("window.rearms = 0");
    wrapFetch(
        "url.includes('rearm') && window.rearms++ === 0"
            + " ? plain(url, options).finally(() => setTimeout(() => { %s; document.querySelector('h1').append('!'); }, 20))"
                .formatted(press)
            + " : plain(url, options)");
    browser.evaluate("(" + press + ", true)");

    browser.await("h1", "!");
    assertThat(browser.evaluate("window.rearms")).isEqualTo(1L);
  }

  @Test
  void aQuotedAllNeedsNoRosterAndAnErrorStaysInItsRun() {
    overlap("other", "a", "b");
    var quoted = new WatchSpec("quoted", "lock[\"stop all work\"]@a AND lock[1]@b", null);
    overlap("quoted", "a", "b");
    cluster.client.addWatches("quoted", List.of(quoted));
    open("run=quoted&watch=quoted");
    browser.await("#watches [aria-current] .badge", "not so far");

    browser.type("#add-watch [name=watch]", "bad");
    browser.type("#add-watch [name=condition]", "x@a OR y@b");
    browser.click("#add-watch button");
    browser.await("#add-error", "OR");
    open("run=other");
    browser.await("#this-run", "other");
    assertThat(browser.text("#add-error")).isEmpty();
  }

  private static String any(String selector, String condition) {
    return "[...document.querySelectorAll('%s')].some(each => %s)".formatted(selector, condition);
  }

  private static void wrapFetch(String answer) {
    browser.evaluate(
        "!!(window.fetch = (plain => (url, options) => " + answer + ")(window.fetch))");
  }

  private static void overlap(String run, String one, String other) {
    cluster.client.startRun(run, RunStart.watching(List.of(LOCK)));
    hold(run, one);
    hold(run, other);
  }

  private static void hold(String run, String process) {
    try (Probe probe = cluster.probe(run, process)) {
      probe.keyedFlag("lock").set(1, true);
    }
  }

  private static void open(String place) {
    browser.open(cluster.addresses.get(0), place);
  }
}
