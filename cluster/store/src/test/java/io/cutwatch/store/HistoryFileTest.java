package io.cutwatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.store.HistoryFile.Extent;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
  private static final String PATH = "run/history";
  private static final int BLOCK = 16;

  private final byte[] history = new byte[100];
  private LocalDisk disk;
  private HistoryFile file;

  @BeforeEach
  void open(@TempDir Path directory) throws IOException {
    new Random(1).nextBytes(history);
    disk = new LocalDisk(directory);
    file = new HistoryFile(disk, PATH, 1, BLOCK);
  }

  @AfterEach
  void close() throws IOException {
    disk.close();
  }

  @Test
  void readsEveryStretchOfWhatWasAppendedInPieces() throws IOException {
    Extent extent = Extent.EMPTY;
    for (int end : new int[] {1, 15, 16, 17, 64, 100}) {
      extent = grow(extent, end);
    }
    for (int from = 0; from < history.length; from++) {
      for (int to = from + 1; to <= history.length; to++) {
        byte[] bytes = new byte[to - from];
        file.read(extent, from, bytes, bytes.length);
        assertThat(bytes).isEqualTo(Arrays.copyOfRange(history, from, to));
      }
    }
  }

  @Test
  void findsAndPatchesDamageAtAnyByte() throws IOException {
    Extent extent = grow(Extent.EMPTY, 100);
    for (int position = 0; position < disk.size(PATH); position++) {
      flip(position);
      int block = position / (BLOCK + Integer.BYTES) * BLOCK;
      assertThat(file.findDamage(extent, 0, 100)).isEqualTo(block);

      file.patch(extent, block, Arrays.copyOfRange(history, block, Math.min(100, block + 20)));

      assertThat(file.findDamage(extent, 0, 100)).isEqualTo(Copy.UNDAMAGED);
    }
  }

  @Test
  void appendingDoesNotBlessADamagedLastBlock() throws IOException {
    Extent partial = grow(Extent.EMPTY, 5);
    flip(2);

    assertThat(file.findDamage(grow(grow(partial, 10), 40), 0, 40)).isZero();
  }

  @Test
  void anotherHistorysFileDoesNotPass() throws IOException {
    Extent extent = grow(Extent.EMPTY, 100);

    assertThatThrownBy(() -> new HistoryFile(disk, PATH, 2, BLOCK).read(extent, 0, new byte[1], 1))
        .hasMessageContaining("damaged");
  }

  private Extent grow(Extent extent, int end) throws IOException {
    byte[] more = Arrays.copyOfRange(history, (int) extent.length(), end);
    return file.append(extent, more, more.length);
  }

  private void flip(int position) throws IOException {
    byte[] one = new byte[1];
    disk.read(PATH, position, one);
    one[0] ^= 1;
    disk.write(PATH, position, one);
  }
}
