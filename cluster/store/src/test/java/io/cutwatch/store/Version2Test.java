package io.cutwatch.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.model.BadInputException;
import io.cutwatch.store.disk.StoreLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class Version2Test {
  /** A log as format 2 wrote it: one confirmed page, whose only piece is 100 zeros. */
  private static final byte[] LOG =
      Arrays.copyOf(HexFormat.of().parseHex("000000734de1ccd502017200010100016a010401006400"), 123);

  @TempDir Path directory;

  @Test
  void aLogWithTheOldLayoutOfPagesIsRefusedAndLeftAsItIs() throws IOException {
    Path log = Files.write(directory.resolve("pages-0"), LOG);

    try (var disk = new CountingDisk(directory)) {
      assertThatThrownBy(() -> new SteppedStore(disk, StoreLimits.DEFAULT))
          .isInstanceOf(BadInputException.class)
          .hasMessageContaining("pages-0 has format 2");
    }

    assertThat(log).hasBinaryContent(LOG);
  }
}
