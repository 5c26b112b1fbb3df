package io.cutwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.StoreStatus;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefillTest {
  @Test
  void anUnreadableFileIsADoubtUntilEveryStoreHasBeenHeard(@TempDir Path store) {
    var refill = new Refill(store);
    refill.end();

    assertThat(refill.mayLackCopies(status(List.of("silent"), List.of("pages-0")))).isTrue();
    assertThat(refill.mayLackCopies(status(List.of(), List.of("pages-0")))).isFalse();
    assertThat(refill.mayLackCopies(status(List.of("silent"), List.of()))).isFalse();
  }

  @Test
  void onlyTheVeryFilesOfAStopInGoodOrderStartWithNoDoubt(@TempDir Path store) throws IOException {
    Path mark = store.resolve("last-stop");
    new Refill(store).close();
    try (var first = new Refill(store)) {
      assertThat(first.isUnderWay()).as("after a stop in doubt").isTrue();
      first.end();
    }
    byte[] backup = Files.readAllBytes(mark);
    try (var second = new Refill(store)) {
      assertThat(second.isUnderWay()).isFalse();
    }
    byte[] latest = Files.readAllBytes(mark);

    Files.write(mark, backup);
    assertThat(new Refill(store).isUnderWay()).as("after a restore").isTrue();

    Files.write(mark, latest);
    assertThat(new Refill(store).isUnderWay()).isFalse();
    assertThat(new Refill(store).isUnderWay()).as("after a crash").isTrue();
  }

  private static StoreStatus status(List<String> unheard, List<String> unreadable) {
    var share = new StoreStatus.Share(Set.of(1), List.of());
    var doubts = new StoreStatus.Doubts(unheard, unreadable);
    return new StoreStatus(0, 0, 0, 0, share, null, doubts, List.of());
  }
}
