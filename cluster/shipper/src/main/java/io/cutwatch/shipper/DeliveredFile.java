package io.cutwatch.shipper;

import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.DamagedFileException;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * The lengths at which a run's histories ended and were confirmed. Spools are not synced, so a loss
 * of power can bring one back as it was long before. One sync of this file stands for them all.
 */
final class DeliveredFile {
  private static final int ENTRY_BYTES = 2 * Long.BYTES;

  private final Path directory;
  private final Path file;

  DeliveredFile(Path directory) {
    this.directory = directory;
    file = directory.resolve("delivered");
  }

  Map<Long, Long> read() throws IOException {
    Map<Long, Long> lengths = new HashMap<>();
    try {
      ByteBuffer entries = ByteBuffer.wrap(CheckedFile.read(file));
      while (entries.remaining() >= ENTRY_BYTES) {
        lengths.put(entries.getLong(), entries.getLong());
      }
      return lengths;
    } catch (NoSuchFileException | DamagedFileException vouchesForNothing) {
      return Map.of();
    }
  }

  void write(Map<Long, Long> lengths) throws IOException {
    Directories.sync(directory); // The spools that it no longer names must be gone for good.
    ByteBuffer entries = ByteBuffer.allocate(ENTRY_BYTES * lengths.size());
    lengths.forEach((history, length) -> entries.putLong(history).putLong(length));
    CheckedFile.write(file, entries.array());
  }

  void delete() throws IOException {
    Files.deleteIfExists(file);
  }
}
