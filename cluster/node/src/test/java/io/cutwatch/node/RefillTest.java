package io.cutwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.StoreMark;
import io.cutwatch.store.StoreStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RefillTest {
  private static final String NODE = "node";

  @TempDir Path store;

  private final long cluster = ThreadLocalRandom.current().nextLong();

  @AfterEach
  void cleanTheSharedMemory() {
    StoreMark.noteOf(cluster, NODE).erase();
    StoreMark.noteOf(cluster, "other").erase();
  }

  @Test
  void aBadFileIsADoubtUntilEveryStoreHasBeenHeard() {
    var refill = new Refill(new StoreMark(store, NODE, null));
    refill.review(status(0), false, () -> true);
    assertThat(refill.mayLackCopies(status(0, "silent"))).isFalse();

    for (int round = 0; round < 3; round++) {
      assertThat(refill.mayLackCopies(status(1, "silent"))).isTrue();
      refill.review(status(1, "silent"), false, () -> true);
    }
    refill.review(status(1), true, () -> true);
    assertThat(refill.mayLackCopies(status(1))).as("while it is leaving").isTrue();

    refill.review(status(1), false, () -> true);
    assertThat(refill.mayLackCopies(status(1, "silent"))).isFalse();
  }

  @Test
  void aDoubtOutlastsARestart() {
    assertThat(startsInDoubt()).isTrue();
    assertThat(startsInDoubt()).isTrue();
    stopWithNoDoubt();
    try (var mark = new StoreMark(store, NODE, cluster)) {
      assertThat(mark.vouches()).isTrue();
      new Refill(mark).review(status(1, "silent"), false, () -> true);
    }

    assertThat(startsInDoubt()).as("after a bad file").isTrue();
  }

  @Test
  void soDoesTheLackOfOne() {
    stopWithNoDoubt();

    assertThat(startsInDoubt()).isFalse();
    assertThat(startsInDoubt()).as("though it has heard nobody meanwhile").isFalse();
  }

  @ParameterizedTest
  @CsvSource({"pages-0, sound, false", "pages-0, round, true", "run-0/segment-0-0-0-0, cut, true"})
  void filesThatChangeDuringTheStopAreADoubt(String name, String content, boolean doubt)
      throws IOException {
    Files.createDirectory(store.resolve("run-0"));
    Files.writeString(store.resolve(name), "sound");
    stopWithNoDoubt();

    Files.writeString(store.resolve(name), content);

    assertThat(startsInDoubt()).isEqualTo(doubt);
  }

  @Test
  void aStoreThatWasReplacedForAWhileIsADoubt(@TempDir Path shelf) throws IOException {
    stopWithNoDoubt();
    Files.move(store, shelf.resolve("old"));
    Files.createDirectory(store);
    stopWithNoDoubt();
    Files.move(store, shelf.resolve("new"));
    Files.move(shelf.resolve("old"), store);

    assertThat(startsInDoubt()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void soIsOneThatHadAStandInAtAnotherPath(boolean endedItsDoubt, @TempDir Path standIn) {
    stopWithNoDoubt();
    try (var mark = new StoreMark(standIn, NODE, null)) {
      mark.belongTo(cluster);
      if (endedItsDoubt) {
        mark.vouch();
      }
    }

    assertThat(startsInDoubt()).isTrue();
  }

  @Test
  void soAreTheStoresOfTwoNodesThatAreSwapped(@TempDir Path other) {
    stopWithNoDoubt();
    stopWithNoDoubt(other, "other");

    assertThat(startsInDoubt(other, NODE)).isTrue();
    assertThat(startsInDoubt(store, "other")).isTrue();
  }

  @Test
  void soIsOneThatHasBeenOnAnotherMachine() throws IOException {
    stopWithNoDoubt();
    serveOnAnotherMachine(store);

    assertThat(startsInDoubt()).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "neither the files nor this machine's memory show what another machine has done",
      withExceptions = AssertionError.class)
  void soIsOneThatHadAStandInOnAnotherMachine(@TempDir Path standIn) throws IOException {
    stopWithNoDoubt();
    serveOnAnotherMachine(standIn);

    assertThat(startsInDoubt()).isTrue();
  }

  private void serveOnAnotherMachine(Path directory) throws IOException {
    Path note = StoreMark.noteOf(cluster, NODE).file();
    byte[] onThisMachine = Files.readAllBytes(note);
    Files.delete(note);
    Files.writeString(directory.resolve("pages-0"), "confirmed there");
    stopWithNoDoubt(directory, NODE);
    Files.write(note, onThisMachine);
  }

  private void stopWithNoDoubt() {
    stopWithNoDoubt(store, NODE);
  }

  private void stopWithNoDoubt(Path directory, String node) {
    try (var mark = new StoreMark(directory, node, cluster)) {
      new Refill(mark).review(status(0), false, () -> true);
    }
  }

  private boolean startsInDoubt() {
    return startsInDoubt(store, NODE);
  }

  private boolean startsInDoubt(Path directory, String node) {
    try (var mark = new StoreMark(directory, node, cluster)) {
      return new Refill(mark).mayLackCopies(status(0));
    }
  }

  private static StoreStatus status(int badFiles, String... unheard) {
    var doubts = new StoreStatus.Doubts(List.of(unheard), List.of());
    return new StoreStatus(
        0, 0, 0, 0, StoreStatus.Share.NONE, null, doubts, badFiles, false, List.of());
  }
}
