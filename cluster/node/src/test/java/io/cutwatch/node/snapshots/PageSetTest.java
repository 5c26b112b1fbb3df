package io.cutwatch.node.snapshots;

import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.checker.PageFile;
import io.cutwatch.node.snapshots.PageSet.Extent;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class PageSetTest {
  private static final int PAGE = 4096;
  private static final long CHUNK = PageSet.CHUNK_BYTES;

  @Test
  void theChunksOfAWholeFileAreFoundFromAnyOffset() {
    var chunks = PageSet.whole(Map.of(0, 2 * CHUNK + 1, 1, 0L, 3, CHUNK)).chunks();

    assertThat(chunks.keySet()).containsExactly(0L, CHUNK, 2 * CHUNK, PageFile.startOf(3));
    assertThat(chunks.get(2 * CHUNK)).containsExactly(new Extent(2 * CHUNK, PAGE));
  }

  @Test
  void scatteredPagesTakeNoMoreAnswersThanPagesSideBySide() {
    var pages = new PageSet();
    for (long chunk = 0; chunk < 128; chunk++) {
      pages.add(chunk * CHUNK, PAGE);
    }

    assertThat(pages.bytes()).isEqualTo(128 * PAGE);
    assertThat(pages.chunks().values()).map(List::size).containsExactly(64, 64);
  }
}
