package io.cutwatch.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.ledger.Codec;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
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

  boolean hasCheckpoint() {
    return Files.exists(checkpointFile);
  }

  /** Returns null if there is none, and throws if it is damaged. */
  @Nullable Checkpoint load() throws IOException {
    if (!Files.exists(checkpointFile)) {
      return null;
    }
    byte[] file = CheckedFile.read(checkpointFile);
    if (file.length < Integer.BYTES || ByteBuffer.wrap(file).getInt() != VERSION) {
      throw new IOException(checkpointFile + " is of another version");
    }
    return Codec.decode(Arrays.copyOfRange(file, Integer.BYTES, file.length), Checkpoint.class);
  }

  /** The checkpoint is on disk when this returns. A crash before then leaves the last one. */
  void store(Checkpoint checkpoint) throws IOException {
    byte[] body = Codec.encode(checkpoint);
    Files.createDirectories(directory);
    CheckedFile.write(
        checkpointFile,
        ByteBuffer.allocate(Integer.BYTES + body.length).putInt(VERSION).put(body).array());
  }

  void erase() throws IOException {
    // The checkpoint goes first, and for good, so that it never meets pages of a later checker.
    if (Files.deleteIfExists(checkpointFile)) {
      Directories.sync(directory);
    }
    Directories.deleteTree(directory);
  }
}
