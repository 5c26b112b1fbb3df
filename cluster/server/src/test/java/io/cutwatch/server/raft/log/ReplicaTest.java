package io.cutwatch.server.raft.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Command;
import io.cutwatch.ledger.LedgerView;
import io.cutwatch.ledger.Run;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A replica with two runs is emptied, since its table has failed. */
class ReplicaTest {
  private final Submitter submitter =
      new Submitter((id, entry) -> new CompletableFuture<>(), () -> {});
  private Replica replica;
  private LedgerView view;

  @BeforeEach
  void fillAndFail(@TempDir Path scratch) {
    replica = new Replica(scratch, submitter);
    view = replica.state();
    start(1, 0, "first");
    start(1, 1, "second");
    replica.clearForRefill();
  }

  @AfterEach
  void close() {
    replica.close();
    submitter.close();
  }

  @Test
  void readersNeverSeeItGoBack() {
    assertLooksAsBefore();
    start(1, 0, "first");
    assertLooksAsBefore();
    replica.clearForRefill();
    assertLooksAsBefore();

    start(1, 0, "first");
    start(1, 1, "second");
    assertThat(view.detections("second", 0, 1)).isEmpty();
    start(1, 2, "third");
    assertThat(view.runs()).hasSize(3);
  }

  @Test
  void aLogThatHasBeenRestoredMeanwhileIsShownAsItIs() {
    start(Eras.termBeyond(0), 0, "other");

    assertThat(view.runs()).extracting(Run::name).containsExactly("other");
  }

  @Test
  void aMalformedEntryIsPassedButOneOfALaterReleaseIsNot() {
    byte[] entry = Codec.encode("no entry");
    replica.apply(new Position(1, 0), entry);

    entry[0]++;
    assertThatThrownBy(() -> replica.apply(new Position(1, 1), entry))
        .hasMessageContaining("not a version");
    assertThat(replica.applied()).isZero();
  }

  private void assertLooksAsBefore() {
    assertThat(view.runs()).extracting(Run::name).containsExactly("first", "second");
    assertThatThrownBy(() -> view.detections("first", 0, 1))
        .isInstanceOf(UncheckedIOException.class);
  }

  private void start(long term, long index, String run) {
    var command = new Command.StartRun(run, null, List.of(), List.of(), 1);
    replica.apply(
        new Position(term, index), new LogEntry(new UUID(1, index + 1), command).encode());
  }
}
