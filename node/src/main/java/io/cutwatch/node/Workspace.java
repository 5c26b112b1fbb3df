package io.cutwatch.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.ledger.Codec;
import io.cutwatch.ledger.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one run's checker: its scratch pages and its checkpoint. All of it is a cache.
 */
final class Workspace {
  private static final int VERSION = 1;

  private final Path directory;
  private final Path checkpointFile;

  /**
   * A checker's state. On disk: a version, this record as the ledger encodes records, a CRC-32C.
   *
   * @param watchIds the ledger's id of each watch, since a name may have been used again since
   */
  record Checkpoint(long cluster, Map<String, Long> watchIds, byte[] state) {}

  Workspace(Path root, String run) {
    directory = root.resolve(UUID.nameUUIDFromBytes(run.getBytes(UTF_8)).toString());
    checkpointFile = directory.resolve("checkpoint");
  }

  DiskPageFile pages() {
    return new DiskPageFile(directory.resolve("pages"));
  }

  /** Returns null if there is none, and throws if it is damaged. */
  @Nullable Checkpoint load() throws IOException {
    if (!Files.exists(checkpointFile)) {
      return null;
    }
    ByteBuffer file = ByteBuffer.wrap(Files.readAllBytes(checkpointFile));
    int end = file.limit() - Integer.BYTES;
    if (end < Integer.BYTES || file.getInt(0) != VERSION || file.getInt(end) != crc(file, end)) {
      throw new IOException(checkpointFile + " is damaged or of another version");
    }
    return Codec.decode(Arrays.copyOfRange(file.array(), Integer.BYTES, end), Checkpoint.class);
  }

  /** The checkpoint is on disk when this returns. A crash before then leaves the last one. */
  void store(Checkpoint checkpoint) throws IOException {
    byte[] body = Codec.encode(checkpoint);
    ByteBuffer file =
        ByteBuffer.allocate(body.length + 2 * Integer.BYTES).putInt(VERSION).put(body);
    file.putInt(crc(file, file.position()));
    Path next = Files.write(Files.createDirectories(directory).resolve("next"), file.array());
    Directories.sync(next);
    Files.move(next, checkpointFile, StandardCopyOption.ATOMIC_MOVE);
    Directories.sync(directory);
  }

  void erase() throws IOException {
    // The checkpoint goes first, and for good, so that it never meets pages of a later checker.
    if (Files.deleteIfExists(checkpointFile)) {
      Directories.sync(directory);
    }
    Directories.delete(directory);
  }

  private static int crc(ByteBuffer file, int length) {
    CRC32C crc = new CRC32C();
    crc.update(file.slice(0, length));
    return (int) crc.getValue();
  }
}
