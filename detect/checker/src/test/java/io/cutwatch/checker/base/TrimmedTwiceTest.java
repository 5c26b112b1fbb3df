package io.cutwatch.checker.base;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Both holds of a key are in a base's cut, and a matcher starts there. */
class TrimmedTwiceTest extends ScriptedBases {
  private static final String TWICE = "TWICE settled[$p]@worker-*";
  private static final String AUDITED = TWICE + " AND audited@auditor";

  private final ScriptedProbe one = openLive("worker-1");
  private final ScriptedProbe two = openLive("worker-2");
  private final ScriptedProbe auditor = openLive("auditor");

  static List<String> keys() {
    return List.of("7", "payment-7", "p".repeat(80), "p".repeat(81), "ü".repeat(127));
  }

  @ParameterizedTest
  @MethodSource("keys")
  void aWatchThatIsAddedAgainWithASinceFindsThem(String key) {
    add(new WatchSpec("w", TWICE, null));
    markTwiceAndTrim(key);
    detections.clear();
    add(new WatchSpec("w", TWICE, 1_000L));
    finish();
    assertFound(key);
  }

  @ParameterizedTest
  @MethodSource("keys")
  void aKeyThatWaitsForAnotherTermNeedsNoHistory(String key) {
    add(new WatchSpec("w", AUDITED, null));
    markTwiceAndTrim(key);
    auditor.probe().flag("audited").mark();
    finish();
    assertFound(key);
  }

  @Test
  void aTrimmedKeyThatAnOrderCannotCompareIsAGapForANewArmingToo() {
    String ordered = TWICE + " AND $p > 5";
    add(new WatchSpec("w", ordered, null));
    markTwiceAndTrim("seven");
    add(new WatchSpec("w", ordered, 1_000L));
    finish();
    assertThat(conclusions)
        .flatMap(Conclusion::gaps)
        .anyMatch(gap -> gap.reason().contains("whole number"));
  }

  /** Release 0.4.0 made this base, with the first arming of the watch. */
  @Test
  void aTextThatAnOlderFormatLacksIsAGapForANewArmingOnly() throws IOException {
    add(new WatchSpec("w", TWICE, null));
    add(new WatchSpec("late", TWICE, 1_000L));
    markTwice("payment-7");
    try (var in = TrimmedTwiceTest.class.getResourceAsStream("/base-5/twice")) {
      startAt(new MemoryBase(1, Map.of(), in.readAllBytes()));
    }
    finish();
    assertThat(conclusions)
        .extracting(Conclusion::watch, each -> each.gaps().stream().anyMatch(Gap::lost))
        .containsExactlyInAnyOrder(tuple("w", false), tuple("late", true));
  }

  private void markTwiceAndTrim(String key) {
    markTwice(key);
    trim();
    talk();
    assertThat(trim().cutoffs()).hasSize(3).allMatch(at -> at.position() > 2);
  }

  private void markTwice(String key) {
    auditor.probe().flag("audited");
    one.probe().keyedFlag("settled").mark(key);
    two.probe().keyedFlag("settled").mark(key);
    two.probe().keyedFlag("settled").mark("once");
    talk();
  }

  private void talk() {
    List<ScriptedProbe> all = List.of(one, two, auditor);
    all.forEach(process -> process.setWall(10));
    for (int turn = 0; turn < 9; turn++) {
      blink(all.get(turn % 3), "busy", 2);
      all.get((turn + 1) % 3).probe().accept(all.get(turn % 3).probe().stamp());
    }
  }

  private void assertFound(String key) {
    assertThat(detections).singleElement().returns(Map.of("p", key), Detection::bindings);
    assertThat(detections.get(0).cut())
        .filteredOn(entry -> entry.hold() != null)
        .extracting(CutEntry::process, CutEntry::interval, CutEntry::from)
        .containsExactly(tuple("worker-1", 1L, 1L), tuple("worker-2", 1L, 1L));
    assertThat(conclusions).singleElement().returns(List.of(), Conclusion::gaps);
  }
}
