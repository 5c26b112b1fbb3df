package io.cutwatch.node.checking;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.model.Clocks;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.Detection;
import io.cutwatch.model.RunFacts;
import io.cutwatch.model.WatchSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OutboxTest {
  private final HeldLedger ledger = new HeldLedger();
  private int wakes;
  private final Outbox outbox = new Outbox(ledger, "r", () -> true, found -> null, () -> wakes++);
  private long nowNanos;

  @BeforeEach
  void startRun() {
    var watches =
        List.of(new WatchSpec("loud", "f[$k]@a", null), new WatchSpec("quiet", "g@a", null));
    ledger.real.submit(new Command.StartRun("r", List.of("a"), List.of(), watches, 0)).join();
    ledger.real.submit(new Command.FinishRun("r", null, List.of(), 0)).join();
    ledger.view().run("r").watches().forEach(watch -> outbox.open(watch.name(), watch.id()));
  }

  @Test
  void aConclusionNeverOvertakesADetectionThatFailedToCommit() {
    outbox.detected(detection("loud", 1));
    outbox.concluded(
        new Conclusion("loud", ledger.view().run("r").facts().version(), List.of(), List.of()));
    pump();
    ledger.failNext();
    pump();
    pump();
    assertThat(ledger.held).hasSize(1);
    assertThat(ledger.commitNext()).isInstanceOf(Command.RecordDetections.class);
    pump();
    assertThat(ledger.commitNext()).isInstanceOf(Command.Conclude.class);
    pump();
    assertThat(outbox.isEmpty()).isTrue();
  }

  @Test
  void itDecidesWhatIsKnownBeforeTheCommit() {
    var listed =
        new WatchSpec("listed", "f[$k]@a", null).expecting(null, List.of(Map.of("k", "1")));
    ledger.real.submit(new Command.AddWatches("r", List.of(listed))).join();
    outbox.open("listed", ledger.view().run("r").watch("listed").id());

    for (String key : List.of("1", "2")) {
      outbox.detected(
          new Detection("listed", key, Map.of("k", key), List.of(), null, null, List.of()));
      pump();
      assertThat(((Command.RecordDetections) ledger.commitNext()).detections())
          .extracting(Encoded::known)
          .containsExactly(key.equals("1"));
    }
    assertThat(ledger.view().run("r").watch("listed").knownDetections()).isEqualTo(1);
  }

  @Test
  void aDetectionThatASnapshotCountsOnIsNotWithdrawn() {
    outbox.detected(detection("quiet", 0));
    BooleanSupplier committed = outbox.mark();
    var news =
        new RunFacts(9, null, false, List.of(), List.of(), List.of(), new Clocks(1, List.of()));

    assertThatThrownBy(() -> outbox.factsAreNow(news, List.of("quiet")))
        .isInstanceOf(ClocksChangedException.class);
    assertThat(committed.getAsBoolean()).isFalse();
  }

  @Test
  void aFloodFillsOnlyItsOwnWatch() {
    for (int instance = 0; outbox.hasRoom("loud"); instance++) {
      outbox.detected(detection("loud", instance));
    }
    pump();
    assertThat(outbox.hasRoom("quiet")).isTrue();
    outbox.detected(detection("quiet", 0));
    pump();
    ledger.commitNext();
    ledger.commitNext();
    assertThat(ledger.view().run("r").watch("quiet").detections()).isEqualTo(1);
    assertThat(ledger.view().run("r").watch("loud").detections()).isEqualTo(1);
  }

  @Test
  void aDetectionWaitsForNoStepAndItsCommitCausesNone() {
    outbox.detected(detection("quiet", 0));
    ledger.commitNext();
    assertThat(outbox.isEmpty()).isTrue();
    assertThat(wakes).isZero();
  }

  @Test
  void aFloodDrainsInFullPiecesDuringAStepAndWakesACheckerThatHadNoRoom() {
    int found = 0;
    while (outbox.hasRoom("loud")) {
      outbox.detected(detection("loud", found++));
    }
    int pieces = 0;
    for (; !ledger.held.isEmpty(); pieces++) {
      assertThat(ledger.held).hasSize(1);
      ledger.commitNext();
    }
    assertThat(ledger.view().run("r").watch("loud").detections()).isEqualTo(found);
    assertThat(pieces).isBetween(8, 10);
    assertThat(wakes).isPositive();
    assertThat(outbox.pump(0)).isTrue();
  }

  @Test
  void aLedgerThatCommitsAtOnceIsStillGivenFullPieces() {
    var direct = new Outbox(ledger.real, "r", () -> true, found -> null, () -> {});
    direct.open("loud", ledger.view().run("r").watch("loud").id());
    long before = ledger.view().version();
    for (int instance = 0; instance < 2_000; instance++) {
      direct.detected(detection("loud", instance));
    }
    direct.pump(0);
    assertThat(ledger.view().run("r").detections()).isEqualTo(2_000);
    assertThat(ledger.view().version() - before).isLessThanOrEqualTo(5);
  }

  @Test
  void aMarkWaitsForEarlierFindingsOnly() {
    outbox.detected(detection("loud", 1));
    BooleanSupplier mark = outbox.mark();
    pump();
    outbox.detected(detection("loud", 2));
    assertThat(mark.getAsBoolean()).isFalse();
    ledger.commitNext();
    pump();
    assertThat(mark.getAsBoolean()).isTrue();
    assertThat(outbox.isEmpty()).isFalse();
  }

  @Test
  void whatAnotherCheckerHasCommittedIsNotSentAgain() {
    long id = ledger.view().run("r").watch("loud").id();
    commitAsRival(id, detection("loud", 1));
    outbox.detected(detection("loud", 1));
    pump();
    assertThat(ledger.held).isEmpty();
  }

  @Test
  void aSecondRacerLeavesAFloodToTheFirstOnlyWhileThatGetsOnWithIt() {
    long id = ledger.view().run("r").watch("loud").id();
    long patience = Duration.ofMillis(200).toNanos();
    var second = new Outbox(ledger, "r", () -> false, found -> null, () -> {});
    second.open("loud", id);
    for (int instance = 0; second.hasRoom("loud"); instance++) {
      second.detected(detection("loud", instance));
    }
    second.pump(0);
    commitAsRival(id, detection("loud", 0));
    second.pump(patience - 1);
    second.pump(2 * patience - 2);
    assertThat(ledger.held).isEmpty();

    second.pump(2 * patience - 1);
    assertThat(((Command.RecordDetections) ledger.commitNext()).detections()).isNotEmpty();
  }

  private void commitAsRival(long id, Detection found) {
    ledger.real.submit(new Command.RecordDetections("r", id, List.of(Encoded.of(found)))).join();
  }

  private void pump() {
    nowNanos += Duration.ofMinutes(1).toNanos();
    outbox.pump(nowNanos);
  }

  private static Detection detection(String watch, int instance) {
    return new Detection(
        watch, "%032x".formatted(instance), Map.of(), List.of(), null, null, List.of());
  }
}
