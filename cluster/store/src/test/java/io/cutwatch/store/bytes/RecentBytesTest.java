package io.cutwatch.store.bytes;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.wire.PageBuilder;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class RecentBytesTest {
  @Test
  void aReadDoesNotWaitForATranspositionToEnd() {
    var recent = new RecentBytes(new BlockPool(64, 0), null);
    var page = new PageBuilder();
    page.add(7, 0, new byte[] {1, 2, 3}, 0);
    recent.add(page.build());
    recent.transpose();
    byte[] into = new byte[3];

    // A transposition holds this from its first page to its last.
    synchronized (recent) {
      assertThat(CompletableFuture.runAsync(() -> recent.read(new Read(7, 0, into, 0, 3))))
          .succeedsWithin(Duration.ofMinutes(1));
    }

    assertThat(into).containsExactly(1, 2, 3);
  }
}
