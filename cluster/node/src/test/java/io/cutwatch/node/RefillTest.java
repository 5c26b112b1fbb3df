package io.cutwatch.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.store.StoreStatus;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RefillTest {
  @Test
  void anUnreadableFileIsADoubtUntilEveryStoreHasBeenHeard(@TempDir Path store) {
    var refill = new Refill(store);

    assertThat(refill.mayLackCopies(status(List.of("silent"), List.of("pages-0")))).isTrue();
    assertThat(refill.mayLackCopies(status(List.of(), List.of("pages-0")))).isFalse();
    assertThat(refill.mayLackCopies(status(List.of("silent"), List.of()))).isFalse();
  }

  private static StoreStatus status(List<String> unheard, List<String> unreadable) {
    var share = new StoreStatus.Share(Set.of(1), List.of());
    var doubts = new StoreStatus.Doubts(unheard, unreadable);
    return new StoreStatus(0, 0, 0, 0, share, null, doubts, List.of());
  }
}
