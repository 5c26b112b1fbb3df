package io.cutwatch.node.retention;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.ledger.LocalLedger;
import io.cutwatch.ledger.Run;
import io.cutwatch.model.Detection;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.node.retention.EvidenceBudget.Choice;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class EvidenceBudgetTest {
  private static final long MINUTE_MILLIS = 60_000;

  private final LocalLedger ledger = LocalLedger.inMemory();
  private long recorded;

  @BeforeEach
  void start() {
    List<WatchSpec> watches =
        Stream.of("loud", "rare").map(name -> new WatchSpec(name, "up[$k]@a", null)).toList();
    ledger
        .submit(new Command.StartRun("r", null, List.of(), watches, 1, false, MINUTE_MILLIS))
        .join();
  }

  @AfterEach
  void stop() {
    ledger.close();
  }

  @Test
  void aBurstDoesNotCrowdOutAnotherWatch() {
    record("loud", 500);
    record("rare", 3);

    assertThat(chosen(0, MINUTE_MILLIS))
        .hasSize(EvidenceBudget.LEAST_PER_TRIM)
        .contains(1L, 97L, 501L, 502L, 503L);
    assertThat(chosen(0, 60 * MINUTE_MILLIS)).hasSize(503);
  }

  @Test
  void aFloodCostsNothingUntilItEnds() {
    record("loud", 2_000);

    assertThat(chosen(EvidenceBudget.FLOOD_AFTER - 1, MINUTE_MILLIS)).containsExactly(1_000L);
    assertThat(chosen(1_500, MINUTE_MILLIS)).isEmpty();
    assertThat(chosen(1_998, MINUTE_MILLIS)).containsExactly(1_999L, 2_000L);
  }

  @Test
  void aLateTrimHasNoMoreToDoForBeingLater() {
    record("loud", 900);
    Run run = ledger.view().run("r");

    assertThat(EvidenceBudget.choose(ledger.view(), run, MINUTE_MILLIS, 100, 0, 0, 900))
        .hasSize(400);
    assertThat(EvidenceBudget.choose(ledger.view(), run, MINUTE_MILLIS, 8, 7, 0, 900))
        .as("trims that were put off bring their budgets")
        .hasSize(800);
  }

  @Test
  void aRefusedBatchKeepsNothing() {
    record("rare", 1);
    List<Command.KeepEvidence> parts =
        Stream.of(1, 2)
            .map(sequence -> new Command.KeepEvidence("r", sequence, new byte[10]))
            .toList();

    assertThatThrownBy(() -> ledger.submit(new Command.KeepAllEvidence("r", parts)).join())
        .hasMessageContaining("there is no such detection");
    assertThat(ledger.view().evidenceFrom("r", 1)).isEmpty();
  }

  @Test
  void aFullRunStillKeepsTheFirstOfEachWatch() {
    record("loud", 2);
    record("rare", 2);

    assertThat(choices(0, MINUTE_MILLIS))
        .filteredOn(choice -> EvidenceBudget.allows(choice, EvidenceBudget.RUN_BYTES))
        .map(choice -> choice.detection().sequence())
        .containsExactly(1L, 3L);
  }

  @Test
  void aLargeRunThatIsHeldBackIsNotReadForEachTrim() {
    assertThat(EvidenceTaker.isWorthAPass(10 << 20, 40L << 30)).isFalse();
    assertThat(EvidenceTaker.isWorthAPass(10L << 30, 40L << 30)).isTrue();
    assertThat(EvidenceTaker.isWorthAPass(0, 1 << 20)).isTrue();
  }

  @Test
  void whatTwoNodesTakeCountsOnce() {
    record("rare", 1);
    ledger.submit(new Command.KeepEvidence("r", 1, new byte[10])).join();
    ledger.submit(new Command.KeepEvidence("r", 1, new byte[20])).join();

    assertThat(ledger.view().run("r").retention().evidenceBytes()).isEqualTo(10);
  }

  private void record(String watch, int count) {
    List<Encoded> found =
        IntStream.range(0, count)
            .mapToObj(
                i ->
                    Encoded.of(
                        new Detection(
                            watch, "instance-" + i, Map.of(), List.of(), null, true, List.of())))
            .toList();
    ledger
        .submit(new Command.RecordDetections("r", ledger.view().run("r").watch(watch).id(), found))
        .join();
    recorded += count;
  }

  private List<Choice> choices(long after, long retainMillis) {
    return EvidenceBudget.choose(
        ledger.view(), ledger.view().run("r"), retainMillis, 1, 0, after, recorded);
  }

  private List<Long> chosen(long after, long retainMillis) {
    return choices(after, retainMillis).stream()
        .map(choice -> choice.detection().sequence())
        .toList();
  }
}
