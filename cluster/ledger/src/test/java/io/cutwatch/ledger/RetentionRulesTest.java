package io.cutwatch.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.model.WatchSpec;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RetentionRulesTest {
  private static final String RUN = "soak";

  private final LedgerState ledger = new LedgerState(new MemoryTable());
  private long requests;

  @BeforeEach
  void startRun() {
    assertThat(apply(start(RUN, 60_000))).isEmpty();
  }

  @Test
  void aRetentionUnderASecondIsRefused() {
    assertThat(apply(start("brief", 999)).orElseThrow()).contains("from 1 s");
    assertThat(ledger.findRun("brief")).isEmpty();
  }

  @Test
  void aTrimDropsTheEarlierBasesAndSurvivesASnapshot() {
    assertThat(makeBase(11, 0, 1)).isEmpty();
    assertThat(makeBase(12, 1, 1)).isEmpty();
    assertThat(apply(new Command.Trim(RUN, 2))).isEmpty();
    ledger.restore(ledger.saveCatalog(), () -> {});

    assertThat(numbers()).containsExactly(2L);
    assertThat(ledger.basePiece(RUN, 1, 0)).isNull();
    assertThat(ledger.basePiece(RUN, 2, 0)).containsExactly(12);
  }

  @Test
  void aCommandWithSeveralPiecesStoresEachByItself() {
    int piece = Command.PutBasePiece.PIECE_BYTES;
    byte[] bytes = new byte[2 * piece + 1];
    bytes[piece] = 1;
    bytes[2 * piece] = 2;

    apply(new Command.PutBasePiece(RUN, 11, 0, bytes));
    apply(new Command.CommitBase(RUN, 11, 0, 1, 5, List.of()));

    assertThat(ledger.basePiece(RUN, 1, piece)).hasSize(piece).startsWith(1);
    assertThat(ledger.basePiece(RUN, 1, 2L * piece)).containsExactly(2);
  }

  @Test
  void aDroppedBasesBytesStayForAsLongAsAKeptOneRefersToThem() {
    assertThat(makeBase(11, 0, 1)).isEmpty();
    assertThat(makeBase(12, 1, 1, 1L)).isEmpty();
    assertThat(makeBase(13, 2, 1, 1L)).isEmpty();
    ledger.restore(ledger.saveCatalog(), () -> {});
    assertThat(apply(new Command.Trim(RUN, 3))).isEmpty();

    assertThat(ledger.basePiece(RUN, 1, 0)).containsExactly(11);
    assertThat(ledger.basePiece(RUN, 2, 0)).isNull();
    assertThat(apply(new Command.Trim(RUN, 1))).isPresent();
    assertThat(makeBase(14, 3, 1, 2L)).isPresent();

    assertThat(makeBase(15, 3, 1, 3L)).isEmpty();
    assertThat(apply(new Command.Trim(RUN, 4))).isEmpty();
    assertThat(ledger.basePiece(RUN, 1, 0)).isNull();
    assertThat(ledger.basePiece(RUN, 3, 0)).containsExactly(13);
  }

  @Test
  void aCommitInALogOfTheLastReleaseRefersToNoOtherBase() {
    var fields = Map.of("run", RUN, "draft", 11, "parent", 0, "lastWatchId", 1, "nowMicros", 5);
    assertThat(Codec.decode(Codec.encode(Map.of("CommitBase", fields)), Command.class))
        .isEqualTo(new Command.CommitBase(RUN, 11, 0, 1, 5, List.of()));
  }

  @Test
  void ofTwoMakersOnlyOneCommits() {
    assertThat(apply(new Command.PutBasePiece(RUN, 11, 0, new byte[1]))).isEmpty();
    assertThat(makeBase(12, 0, 1)).isEmpty();

    assertThat(apply(new Command.PutBasePiece(RUN, 11, 1, new byte[1]))).isPresent();
    assertThat(apply(new Command.CommitBase(RUN, 11, 0, 1, 5, List.of()))).isPresent();
    assertThat(makeBase(13, 0, 1)).as("a base from an outdated parent").isPresent();
    assertThat(numbers()).containsExactly(0L, 1L);
  }

  @Test
  void aSlowMakerIsNotDisplacedByOneThatBegins() {
    assertThat(apply(new Command.PutBasePiece(RUN, 11, 0, new byte[2]))).isEmpty();
    for (int other = 20; other < 40; other++) {
      assertThat(apply(new Command.PutBasePiece(RUN, other, 0, new byte[1]))).isEmpty();
    }

    assertThat(apply(new Command.PutBasePiece(RUN, 11, 2, new byte[1]))).isEmpty();
    assertThat(apply(new Command.CommitBase(RUN, 11, 0, 1, 5, List.of()))).isEmpty();
  }

  @Test
  void aNewWatchStopsTrimmingUntilABaseFromTheOldestCoversIt() {
    assertThat(makeBase(11, 0, 1)).isEmpty();
    apply(new Command.AddWatches(RUN, List.of(new WatchSpec("late", "y@a", null))));

    assertThat(apply(new Command.Trim(RUN, 1))).isPresent();
    assertThat(makeBase(12, 1, 2)).as("from the newest").isPresent();
    assertThat(makeBase(13, 0, 1)).as("without the new watch").isPresent();
    assertThat(makeBase(14, 0, 2)).isEmpty();
    assertThat(numbers()).containsExactly(0L, 2L);
    assertThat(apply(new Command.Trim(RUN, 2))).isEmpty();
  }

  @Test
  void aBaseStandsThoughAWatchCameWhileItWasMade() {
    apply(new Command.PutBasePiece(RUN, 11, 0, new byte[1]));
    apply(new Command.AddWatches(RUN, List.of(new WatchSpec("late", "y@a", null))));

    assertThat(apply(new Command.CommitBase(RUN, 11, 0, 1, 5, List.of(), 0L, List.of()))).isEmpty();

    apply(new Command.PutBasePiece(RUN, 12, 0, new byte[1]));
    assertThat(apply(new Command.CommitBase(RUN, 12, 0, 2, 5, List.of(), 0L, List.of())))
        .as("overtaken")
        .isPresent();
    assertThat(apply(new Command.Trim(RUN, 1, 2L))).isPresent();
    assertThat(apply(new Command.Trim(RUN, 1, 1L))).isEmpty();
  }

  @Test
  void aFinishedRunIsTrimmedNoFurther() {
    assertThat(makeBase(11, 0, 1)).isEmpty();
    apply(new Command.FinishRun(RUN, null, List.of(), 9));

    assertThat(apply(new Command.Trim(RUN, 1))).isPresent();
    assertThat(makeBase(12, 1, 1)).isPresent();
  }

  private static Command start(String run, long retainMillis) {
    List<WatchSpec> watches = List.of(new WatchSpec("first", "x@a", null));
    return new Command.StartRun(run, null, List.of(), watches, 1, false, retainMillis);
  }

  private Optional<String> makeBase(int draft, long parent, long lastWatchId, Long... sources) {
    apply(new Command.PutBasePiece(RUN, draft, 0, new byte[] {(byte) draft}));
    return apply(new Command.CommitBase(RUN, draft, parent, lastWatchId, 5, List.of(sources)));
  }

  private List<Long> numbers() {
    return ledger.run(RUN).retention().bases().stream().map(Retention.StoredBase::number).toList();
  }

  /** As it comes out of the log. */
  private Optional<String> apply(Command command) {
    return ledger.apply(
        new UUID(1, ++requests), Codec.decode(Codec.encode(command), Command.class));
  }
}
