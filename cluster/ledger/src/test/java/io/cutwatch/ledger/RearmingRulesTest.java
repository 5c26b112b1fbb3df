package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.model.Arming;
import io.cutwatch.model.Conclusion;
import io.cutwatch.model.CutEntry;
import io.cutwatch.model.Detection;
import io.cutwatch.model.Gap;
import io.cutwatch.model.WatchSpec;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RearmingRulesTest {
  private static final WatchSpec WATCH = new WatchSpec("w", "up@a", null);

  private final Ledger ledger = LocalLedger.inMemory();

  @BeforeEach
  void startRun() {
    commit(new Command.StartRun("r", List.of("a"), List.of(), List.of(WATCH), 1));
  }

  @Test
  void anEarlierArmingTakesOnlyWhatStartedWhileItWasArmed() {
    Detection found = Findings.of("w", 1, 1, true);
    long start = Objects.requireNonNull(found.cut().get(0).startMicros());
    commit(new Command.RearmWatch("r", "w", 5, start - 1));
    commit(new Command.RearmWatch("r", "w", 6, start));

    Findings.record(ledger, "r", 1, List.of(found)).join();
    assertThat(watch().detections()).isZero();
    Findings.record(ledger, "r", 2, List.of(found)).join();
    Findings.record(ledger, "r", 2, List.of(found)).join();
    assertThat(ledger.view().detections("r", "w", 0, 10))
        .extracting(
            RecordedDetection::sequence, RecordedDetection::watchId, RecordedDetection::detection)
        .containsExactly(tuple(1L, 2L, found));
  }

  @Test
  void aMatchThatOvertookTheRearmingIsRecordedOnceEvenAfterARestore() {
    var state = new LedgerState(new MemoryTable());
    state.apply(UUID.randomUUID(), new Command.StartRun("r", null, List.of(), List.of(WATCH), 1));
    Detection found = Findings.of("w", 1, 1, true);
    state.apply(UUID.randomUUID(), recording(1, found));
    state.apply(UUID.randomUUID(), new Command.RearmWatch("r", "w", 5, 5L, 0L, 1L));
    state.restore(state.saveCatalog(), () -> {});
    state.apply(UUID.randomUUID(), recording(2, found));

    assertThat(state.run("r").detections()).isOne();
    assertThat(state.isSettled("r", 2, found.instance())).isTrue();
  }

  @Test
  void soIsOneThatOvertookTwoRearmings() {
    Detection found = Findings.of("w", 1, 1, true);
    commit(recording(1, found));
    commit(new Command.RearmWatch("r", "w", 5, 5L, 0L, 1L));
    commit(new Command.RearmWatch("r", "w", 6, 6L, 0L, 1L));
    commit(recording(3, found));

    assertThat(watch().detections()).isOne();
  }

  @Test
  void anotherMatchOfTheInstanceThatOvertookItIsRecorded() {
    Detection first = Findings.of("w", 1, 1, true);
    List<CutEntry> cut = Findings.of("w", 1, 2, true).cut();
    var other = new Detection("w", first.instance(), first.bindings(), cut, null, true, List.of());

    assertThat(countAround(first, new Command.RearmWatch("r", "w", 5, 5L, 0L, 1L), other))
        .isEqualTo(2);
  }

  @Test
  void aMatchThatBeganBeforeTheRearmingIsRecordedForBothArmings() {
    Detection found = Findings.of("w", 1, 1, true);
    long start = Objects.requireNonNull(found.cut().get(0).startMicros());

    assertThat(countAround(found, new Command.RearmWatch("r", "w", start, start, 0L, 1L), found))
        .isEqualTo(2);
  }

  @Test
  void aRearmingThatALaterOneOvertookKeepsASinceOfItsOwn() {
    commit(new Command.RearmWatch("r", "w", 9, 9L, 0L, 1L));
    commit(new Command.RearmWatch("r", "w", 2, 5L, 0L, 1L));

    assertThat(watch().earlier()).extracting(Arming::untilMicros).containsExactly(9L, 9L);
    assertThat(watch().spec().sinceMicros()).isEqualTo(2);
  }

  @Test
  void aRearmingAfterOneFromAFastClockTakesEffectAtOnce() {
    commit(new Command.RearmWatch("r", "w", 9, 9L, 0L, 1L));
    commit(new Command.RearmWatch("r", "w", 5, 5L, 0L, 2L));

    assertThat(watch().spec().sinceMicros()).isEqualTo(5);
  }

  @Test
  void aRearmingFromAnOlderLogStillRecordsItTwice() {
    Detection found = Findings.of("w", 1, 1, true);

    assertThat(countAround(found, new Command.RearmWatch("r", "w", 5, 5L), found)).isEqualTo(2);
  }

  private long countAround(Detection before, Command rearming, Detection after) {
    List.of(recording(1, before), rearming, recording(2, after)).forEach(this::commit);
    return watch().detections();
  }

  private static Command recording(long arming, Detection found) {
    return new Command.RecordDetections("r", arming, List.of(Encoded.of(found)));
  }

  @Test
  void neverHeldWaitsForEveryArming() {
    commit(new Command.RearmWatch("r", "w", 50, 50L));
    commit(new Command.FinishRun("r", null, List.of(), 60));
    conclude(2);
    assertThat(watch().conclusion()).isNull();
    conclude(1);
    assertThat(watch().verdict()).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void neverHeldDoesNotRestOnACheckerWhoseDetectionWasDropped() {
    commit(new Command.FinishRun("r", null, List.of(), 40));
    commit(new Command.RearmWatch("r", "w", 50, 50L));
    conclude(2);
    commit(recording(1, Findings.of("w", 1, 1, true)));
    concludeAs("w", 1);
    assertThat(watch().verdict()).isEqualTo(Verdict.INCOMPLETE);
    conclude(1);
    assertThat(watch().verdict()).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void anEarlierArmingKeepsAllItsGaps() {
    commit(new Command.FinishRun("r", null, List.of(), 40));
    Gap older = Gap.trimmed("a", "trimmed", 49L);
    Gap recent = Gap.trimmed("b", "trimmed", 50L);
    Gap hole = new Gap("a", "spool space ran out", true, "1", null, 20L);
    conclude(1, older, recent, hole);
    commit(new Command.RearmWatch("r", "w", 50, 50L));
    conclude(2);
    assertThat(Objects.requireNonNull(watch().conclusion()).gaps())
        .containsExactly(older, recent, hole);
  }

  @Test
  void oneRearmingTooManyIsRefused() {
    for (long now = 1; now <= Refusals.MAX_REARMINGS; now++) {
      commit(new Command.RearmWatch("r", "w", now, now));
    }
    assertThatThrownBy(() -> commit(new Command.RearmWatch("r", "w", 0, 0L)))
        .hasMessageContaining("which is the limit");
    assertThat(watch().spec().sinceMicros()).isEqualTo(Refusals.MAX_REARMINGS);
  }

  @Test
  void versionFourOpensAndReplaysAsItWasWritten() throws IOException {
    var state = new LedgerState(new MemoryTable());
    state.restore(resource("/catalog-4.bin"), () -> {});
    state.apply(UUID.randomUUID(), Codec.decode(resource("/rearm-4.bin"), Command.class));
    state.apply(UUID.randomUUID(), new Command.RearmWatch("r", "w", 11, 12L));

    var restored = new LedgerState(new MemoryTable());
    restored.restore(state.saveCatalog(), () -> {});
    assertThat(restored.run("r").watch("w").armings())
        .containsExactly(
            new Arming(3, new WatchSpec("w", "up@a", 9L), 12L),
            new Arming(4, new WatchSpec("w", "up@a", 11L), null));
  }

  private byte[] resource(String name) throws IOException {
    try (InputStream in = getClass().getResourceAsStream(name)) {
      return in.readAllBytes();
    }
  }

  private void conclude(long arming, Gap... gaps) {
    concludeAs(watch().armings().get((int) arming - 1).key(), arming, gaps);
  }

  private void concludeAs(String key, long arming, Gap... gaps) {
    long facts = ledger.view().factsVersion("r");
    commit(new Command.Conclude("r", arming, new Conclusion(key, facts, List.of(gaps), List.of())));
  }

  private RunWatch watch() {
    return ledger.view().run("r").watch("w");
  }

  private void commit(Command command) {
    ledger.submit(command).join();
  }
}
