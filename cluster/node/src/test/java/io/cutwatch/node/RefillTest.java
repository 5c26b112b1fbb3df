package io.cutwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.StoreStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class RefillTest {
  @TempDir Path store;

  @Test
  void aBadFileIsADoubtUntilEveryStoreHasBeenHeard() {
    var refill = new Refill(store);
    refill.end();
    assertThat(refill.mayLackCopies(status(0, "silent"))).isFalse();

    for (int round = 0; round < 3; round++) {
      assertThat(refill.mayLackCopies(status(1, "silent"))).isTrue();
      refill.review(status(1, "silent"), false);
    }
    refill.review(status(1), true);
    assertThat(refill.mayLackCopies(status(1))).as("while it is leaving").isTrue();

    refill.review(status(1), false);
    assertThat(refill.mayLackCopies(status(1, "silent"))).isFalse();
  }

  @Test
  void onlyTheVeryFilesOfAStopInGoodOrderStartWithNoDoubt() throws IOException {
    Path mark = store.resolve("last-stop");
    new Refill(store).close();
    assertThat(startsInDoubt()).as("after a stop in doubt").isTrue();
    stopWithNoDoubt();
    byte[] backup = Files.readAllBytes(mark);
    stopWithNoDoubt();
    byte[] latest = Files.readAllBytes(mark);

    Files.write(mark, backup);
    assertThat(startsInDoubt()).as("after a restore").isTrue();

    Files.write(mark, latest);
    assertThat(startsInDoubt()).isFalse();
    assertThat(startsInDoubt()).as("after a crash").isTrue();
  }

  @ParameterizedTest
  @CsvSource({"pages-0, sound, false", "pages-0, round, true", "run-0/segment, cut, true"})
  void filesThatChangeDuringTheStopAreADoubt(String name, String content, boolean doubt)
      throws IOException {
    Files.createDirectory(store.resolve("run-0"));
    Files.writeString(store.resolve(name), "sound");
    stopWithNoDoubt();

    Files.writeString(store.resolve(name), content);

    assertThat(startsInDoubt()).isEqualTo(doubt);
  }

  @Test
  @ExpectedToFail(
      value = "only a start that finds the mark uses it up",
      withExceptions = AssertionError.class)
  void aStoreThatWasReplacedForAWhileIsADoubt(@TempDir Path shelf) throws IOException {
    stopWithNoDoubt();
    Files.move(store, shelf.resolve("old"));
    Files.createDirectory(store);
    stopWithNoDoubt();
    Files.move(store, shelf.resolve("new"));
    Files.move(shelf.resolve("old"), store);

    assertThat(startsInDoubt()).isTrue();
  }

  private void stopWithNoDoubt() {
    try (var refill = new Refill(store)) {
      refill.end();
    }
  }

  private boolean startsInDoubt() {
    return new Refill(store).mayLackCopies(status(0));
  }

  private static StoreStatus status(int badFiles, String... unheard) {
    var doubts = new StoreStatus.Doubts(List.of(unheard), List.of());
    return new StoreStatus(0, 0, 0, 0, StoreStatus.Share.NONE, null, doubts, badFiles, List.of());
  }
}
