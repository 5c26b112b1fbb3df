package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.ForgottenIds;
import io.cutwatch.model.Gap;
import io.cutwatch.model.RunFacts.Listed;
import io.cutwatch.model.RunFacts.Loss;
import io.cutwatch.model.WatchSpec;
import io.cutwatch.wire.HistoryLength;
import io.cutwatch.wire.IdClaim;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How an ended history leaves the ledger, and what becomes of word of it afterwards. */
class ForgettingRulesTest {
  private static final String RUN = "r";
  private static final long JOB = 7;
  private static final List<HistoryLength> WHOLE = List.of(new HistoryLength(JOB, 0, 90));

  private final LedgerState ledger = new LedgerState(new MemoryTable());
  private long requests;

  @BeforeEach
  void startARunAndListAJob() {
    List<WatchSpec> watches = List.of(new WatchSpec("w", "x@a", null));
    apply(new Command.StartRun(RUN, null, List.of(), watches, 1, false, 60_000L));
    apply(new Command.PutMember(new Member("node:1", "")));
    claim("job", 1);
    list("job");
  }

  @Test
  void onlyTheHostThatListedAHistoryIsAskedToDiscardIt() {
    apply(new Command.AskToDiscard(RUN, HistoryLength.pack(WHOLE)));
    ledger.restore(ledger.saveCatalog(), () -> {});

    assertThat(ledger.clearance(RUN).byHost()).isEqualTo(Map.of("host", WHOLE));
  }

  @Test
  void noBaseForgetsAHistoryThatARestartCouldContinue() {
    apply(new Command.Discarded(RUN, HistoryLength.pack(List.of(new HistoryLength(JOB, 0, 89)))));

    assertThat(makeBase()).get().asString().contains("may go on");
  }

  @Test
  void aHistoryStaysUntilTheTrimAndNoRepeatBringsItBack() {
    apply(new Command.Discarded(RUN, HistoryLength.pack(WHOLE)));
    assertThat(makeBase()).isEmpty();
    assertThat(ledger.confirmedLengths(RUN)).containsOnlyKeys(JOB);

    apply(new Command.Trim(RUN, 1));
    ledger.restore(ledger.saveCatalog(), () -> {});
    claim("job", 1);
    list("job");
    apply(new Command.RecordLengths("node:1", Map.of(RUN, HistoryLength.pack(WHOLE)), null));

    assertThat(ledger.forgotten(RUN).has(JOB)).isTrue();
    assertThat(ledger.confirmedLengths(RUN)).isEmpty();
    assertThat(ledger.run(RUN).facts().listed()).isEmpty();
    assertThat(ledger.run(RUN).facts().losses()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"job", "unlucky"})
  void aProcessThatDrawsAForgottenIdIsRefusedAndNamedInALoss(String process) {
    apply(new Command.Discarded(RUN, HistoryLength.pack(WHOLE)));
    makeBase();
    apply(new Command.Trim(RUN, 1));

    assertThat(claim(process, 2)).containsExactly(JOB);
    assertThat(causesOfLosses())
        .singleElement()
        .asString()
        .matches(Gap.OF_A_COLLISION + ".*" + process + "\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"job", "unlucky"})
  void aProcessThatDrawsAnIdInUseIsRefusedAndNamedInALoss(String process) {
    assertThat(claim(process, 2)).containsExactly(JOB);
    ledger.restore(ledger.saveCatalog(), () -> {});

    assertThat(causesOfLosses())
        .first()
        .asString()
        .matches(Gap.OF_A_COLLISION + ".*" + process + "\"");
    assertThat(ledger.isSettled(RUN, 1, "")).as("no detection is taken").isTrue();
    assertThat(claim("job", 1)).isEmpty();
  }

  @Test
  void aHistoryThatWasListedWithNoClaimKeepsItsIdFromAnotherProcess() {
    List<Listed> old = List.of(new Listed(JOB + 1, "old", 90, 0));
    apply(new Command.ListHistories(RUN, "host", 1, old, false, List.of()));
    List<IdClaim> claims = List.of(new IdClaim(JOB + 1, "unlucky", 2));
    apply(new Command.ClaimIds(RUN, claims));

    assertThat(ledger.takenIds(RUN, claims)).containsExactly(JOB + 1);
  }

  @Test
  void aStoreIsOutrunOnceTheIdsOfABatchThatItMayHaveAreDropped() {
    ForgottenHistories two = ForgottenHistories.NONE.and(batch(0), id -> 0).and(batch(1), id -> 0);
    ForgottenHistories three = two.and(batch(2), id -> 0);

    assertThat(two.haveOutrun(0)).isFalse();
    assertThat(three.has(0)).isFalse();
    assertThat(three.has(ForgottenIds.KEPT / 2)).isTrue();
    assertThat(three.haveOutrun(1)).isTrue();
    assertThat(three.haveOutrun(2)).isFalse();
  }

  private static List<Long> batch(long number) {
    return LongStream.range(number * ForgottenIds.KEPT / 2, (number + 1) * ForgottenIds.KEPT / 2)
        .boxed()
        .toList();
  }

  /** Returns the ids that are refused. */
  private List<Long> claim(String process, long fingerprint) {
    List<IdClaim> claims = List.of(new IdClaim(JOB, process, fingerprint));
    apply(new Command.ClaimIds(RUN, claims));
    return ledger.takenIds(RUN, claims);
  }

  private List<String> causesOfLosses() {
    return ledger.run(RUN).facts().losses().stream().map(Loss::cause).toList();
  }

  private void list(String process) {
    List<Listed> histories = List.of(new Listed(JOB, process, 90, 0));
    apply(new Command.ListHistories(RUN, "host", 1, histories, false, List.of()));
  }

  private Optional<String> makeBase() {
    apply(new Command.PutBasePiece(RUN, 11, 0, new byte[1]));
    return apply(new Command.CommitBase(RUN, 11, 0, 1, 5, List.of(), 0L, List.of(JOB)));
  }

  /** As it comes out of the log. */
  private Optional<String> apply(Command command) {
    return ledger.apply(
        new UUID(1, ++requests), Codec.decode(Codec.encode(command), Command.class));
  }
}
