package io.cutwatch.server;

import static io.cutwatch.node.Patience.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Explanation;
import io.cutwatch.api.RunStart;
import io.cutwatch.api.StoredHistory;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.probe.Probe;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a retention takes from detections. Two processes take turns. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Tag("slow")
class TrimmedProofsTest {
  private static final String RUN = "soak";

  private TestCluster cluster;
  private Probe a;
  private Probe b;
  private long rounds;
  private CutEntry beforeTrim;
  private Explanation explainedAtOnce;
  private CutEntry afterTrim;
  private CutEntry ofLateWatch;
  private CutEntry ofLateWatchOfTwoTerms;

  @BeforeAll
  @Timeout(180)
  void overlapBeforeAndAfterATrim(@TempDir Path root) throws InterruptedException {
    cluster = new TestCluster(root, 1, null);
    cluster.startShipper();
    cluster.client.startRun(
        RUN,
        new RunStart(List.of("a", "b"), List.of(), List.of(watch("first"), watch("second")))
            .retaining(Duration.ofSeconds(1)));
    a = cluster.probe(RUN, "a");
    b = cluster.probe(RUN, "b");
    b.flag("second");
    blink(b, "busy");
    a.accept(b.stamp());
    a.flag("second").set(true);
    beforeTrim = overlap("first");
    explainedAtOnce = cluster.client.explainDetection(RUN, 1, List.of());
    takeTurnsPastATrim();
    b.flag("second").set(true);
    afterTrim = awaitIntervalOfA("second");
    cluster.client.addWatches(
        RUN, List.of(watch("late"), new WatchSpec("two", "late@a AND second@a AND late@b", null)));
    ofLateWatch = overlap("late");
    ofLateWatchOfTwoTerms = awaitIntervalOfA("two");
    assertThat(beforeTrim.clock()).containsKey("b");
  }

  @AfterAll
  void stopAll() {
    List.of(a, b).forEach(Probe::close);
    cluster.close();
  }

  /** Both of these intervals of a began after one message from b. */
  @Test
  @ExpectedToFail(
      value = "an entry that points into trimmed history is an upper bound",
      withExceptions = AssertionError.class)
  void aClockStillSaysWhatWasHeard() {
    assertThat(afterTrim.clock().get("b")).isEqualTo(beforeTrim.clock().get("b"));
  }

  @Test
  void aLateWatchCountsTheTrimmedIntervals() {
    assertThat(ofLateWatch.interval()).isEqualTo(rounds + 1);
    assertThat(ofLateWatch.intervalIsBound()).isFalse();
  }

  @Test
  void aNumberThatCannotBeCountedIsMarkedAsALowerBound() {
    assertThat(ofLateWatchOfTwoTerms.intervalIsBound()).isTrue();
    assertThat(ofLateWatchOfTwoTerms.interval()).isBetween(1L, rounds + 1);
    assertThat(afterTrim.intervalIsBound()).isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "a base numbers a part of several terms only for the watches that it was made with",
      withExceptions = AssertionError.class)
  void aLateWatchCountsTheTrimmedIntervalsOfTwoTerms() {
    assertThat(ofLateWatchOfTwoTerms.interval()).isEqualTo(rounds + 1);
  }

  @Test
  void anOldDetectionCanBeExplained() {
    Explanation kept = cluster.client.explainDetection(RUN, 1, List.of());

    assertThat(kept.keptMicros()).isNotNull();
    assertThat(kept.excerpt().heard()).isNotEmpty().isEqualTo(explainedAtOnce.excerpt().heard());
  }

  private static WatchSpec watch(String flag) {
    return new WatchSpec(flag, flag + "@a AND " + flag + "@b", null);
  }

  private static void blink(Probe probe, String flag) {
    probe.flag(flag).set(true);
    probe.flag(flag).set(false);
  }

  private CutEntry overlap(String flag) {
    b.accept(a.stamp());
    blink(a, flag);
    blink(b, flag);
    a.accept(b.stamp());
    b.accept(a.stamp());
    return awaitIntervalOfA(flag);
  }

  private CutEntry awaitIntervalOfA(String flag) {
    eventually("it is detected", () -> !cluster.client.detections(RUN, flag, 0, 1).isEmpty());
    return cluster.client.detections(RUN, flag, 0, 1).get(0).detection().cut().get(0);
  }

  private void takeTurnsPastATrim() {
    long confirmed = cluster.client.histories(RUN).stream().mapToLong(StoredHistory::length).sum();
    eventually(
        "history is trimmed",
        () -> {
          for (int i = 0; i < 100; i++, rounds++) {
            blink(a, "late");
            b.accept(a.stamp());
            blink(b, "late");
            a.accept(b.stamp());
          }
          var retention = requireNonNull(cluster.client.status().runs().get(0).retention());
          return retention.trimmedBytes() > confirmed + 20_000;
        });
  }
}
