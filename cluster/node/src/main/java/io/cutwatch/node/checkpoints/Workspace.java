package io.cutwatch.node.checkpoints;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.checker.PageFile;
import io.cutwatch.ledger.Codec;
import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.Directories;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The directory of one run's checker: its scratch pages and its checkpoint. All of it is a cache.
 */
public final class Workspace {
  private static final int VERSION = 1;

  private final Path directory;
  private final Path checkpointFile;
  private final Path pageFile;

  /**
   * A checker's state. On disk: a version, this record as the ledger encodes records, a CRC-32C.
   *
   * @param watchIds the ledger's id of each watch, since a name may have been used again since
   * @param base the number of the base at which the checker started
   */
  public record Checkpoint(long cluster, Map<String, Long> watchIds, byte[] state, long base) {}

  public Workspace(Path root, String run) {
    directory = root.resolve(UUID.nameUUIDFromBytes(run.getBytes(UTF_8)).toString());
    checkpointFile = directory.resolve("checkpoint");
    pageFile = directory.resolve("pages");
  }

  public DiskPageFile pages() {
    return new DiskPageFile(pageFile);
  }

  /** For an index that is never restored. */
  public DiskPageFile sidePages(long number) {
    return new DiskPageFile(directory.resolve("side-" + number));
  }

  public boolean hasCheckpoint() {
    return Files.exists(checkpointFile);
  }

  /** Returns null if there is none, and throws if it is damaged. */
  public @Nullable Checkpoint load() throws IOException {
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
  public void store(Checkpoint checkpoint) throws IOException {
    byte[] body = Codec.encode(checkpoint);
    Files.createDirectories(directory);
    CheckedFile.write(
        checkpointFile,
        ByteBuffer.allocate(Integer.BYTES + body.length).putInt(VERSION).put(body).array());
  }

  /** Differs from one stored checkpoint to the next; 0 if there is none. */
  long edition() throws IOException {
    try {
      return Files.getLastModifiedTime(checkpointFile).to(TimeUnit.NANOSECONDS);
    } catch (NoSuchFileException e) {
      return 0;
    }
  }

  public boolean isYoungerThan(Duration age) {
    return System.currentTimeMillis() - checkpointFile.toFile().lastModified() < age.toMillis();
  }

  Map<Integer, Long> pageBytes() {
    return pages().lengths();
  }

  byte[] readPages(long offset, int mostBytes) throws IOException {
    int part = PageFile.partOf(offset);
    long left = PageFile.startOf(part) + pageBytes().getOrDefault(part, 0L) - offset;
    byte[] bytes = new byte[(int) Math.max(0, Math.min(mostBytes, left))];
    try (DiskPageFile pages = pages()) {
      pages.read(offset, ByteBuffer.wrap(bytes));
    }
    return bytes;
  }

  /** Takes another node's checkpoint. Its own is kept until all the pages have come. */
  public void replace(
      Checkpoint checkpoint, Map<Integer, Long> pageBytes, LongFunction<byte[]> pagesFrom)
      throws IOException {
    Path borrowed = Files.createDirectories(directory.resolve("borrowed"));
    try {
      try (var out = new DiskPageFile(borrowed)) {
        for (var part : pageBytes.entrySet()) {
          long start = PageFile.startOf(part.getKey());
          for (long offset = start; offset < start + part.getValue(); ) {
            byte[] chunk = pagesFrom.apply(offset);
            if (chunk.length == 0) {
              throw new IOException("the checkpoint was replaced meanwhile");
            }
            out.write(offset, ByteBuffer.wrap(chunk));
            offset += chunk.length;
          }
        }
        out.sync();
      }
      dropCheckpoint();
      pages().delete();
      Files.move(borrowed, pageFile, StandardCopyOption.ATOMIC_MOVE);
      Directories.sync(directory);
      store(checkpoint);
    } finally {
      Directories.deleteTree(borrowed);
    }
  }

  public void erase() throws IOException {
    dropCheckpoint();
    Directories.deleteTree(directory);
  }

  /** The checkpoint goes first, and for good, so that it never meets pages of a later checker. */
  private void dropCheckpoint() throws IOException {
    if (Files.deleteIfExists(checkpointFile)) {
      Directories.sync(directory);
    }
  }
}
