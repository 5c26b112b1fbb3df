package io.cutwatch.server.raft.log;

import io.cutwatch.ledger.Codec;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.DamagedFileException;
import io.cutwatch.os.Directories;
import io.cutwatch.server.rocksdb.DiskTable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * The files of a snapshot, by name. RocksDB takes a damaged manifest for one with a torn end, and
 * opens with fewer rows. The fields are a stored format.
 */
record Inventory(Map<String, Print> files) {
  private static final String FILE = "inventory";

  /**
   * A file's length and CRC-32C.
   *
   * @param checksum 0 for a file of rows, which is large and has a checksum in each block
   */
  record Print(long length, long checksum) {
    static Print of(Path file) throws IOException {
      var checksum = new CRC32C();
      if (!DiskTable.holdsRows(file)) {
        try (var in = new CheckedInputStream(Files.newInputStream(file), checksum)) {
          in.transferTo(OutputStream.nullOutputStream());
        }
      }
      return new Print(Files.size(file), checksum.getValue());
    }
  }

  /** Leaves out empty files, as a transfer does. */
  static void write(Path snapshot) throws IOException {
    Map<String, Print> files = new TreeMap<>();
    for (Path file : Directories.list(snapshot)) {
      if (Files.size(file) > 0) {
        files.put(file.toFile().getName(), Print.of(file));
      }
    }
    CheckedFile.write(snapshot.resolve(FILE), Codec.encode(new Inventory(files)));
  }

  /** Throws if a file is not as it was written. Releases up to 0.4.0 wrote no inventory. */
  static void verify(Path snapshot) throws IOException {
    Path stored = snapshot.resolve(FILE);
    if (Files.notExists(stored)) {
      return;
    }
    for (var listed : Codec.decode(CheckedFile.read(stored), Inventory.class).files.entrySet()) {
      Path file = RaftSnapshots.file(snapshot, listed.getKey());
      if (Files.notExists(file) || !Print.of(file).equals(listed.getValue())) {
        throw new DamagedFileException(file + " is damaged");
      }
    }
  }
}
