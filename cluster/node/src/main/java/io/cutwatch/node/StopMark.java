package io.cutwatch.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.cutwatch.os.CheckedFile;
import io.cutwatch.os.Directories;
import io.cutwatch.os.OwnerOnly;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.UUID;
import java.util.zip.CRC32C;
import java.util.zip.CheckedInputStream;

/**
 * Shows that a store is as its last stop left it. That stop puts a random id on the disk, and in
 * the machine's memory with a checksum of the files. The next start takes it out of the memory. So
 * no older copy has a match.
 */
final class StopMark {
  private static final System.Logger LOG = System.getLogger(StopMark.class.getName());

  private final Path store;
  private final Path file;

  StopMark(Path store) {
    this.store = store;
    file = store.resolve("last-stop");
  }

  void leave() {
    String id = UUID.randomUUID().toString();
    try {
      CheckedFile.write(file, id.getBytes(UTF_8));
      Files.writeString(Files.createFile(inMemory(id), OwnerOnly.FILE), checksum());
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "The stop leaves no mark", e);
    }
  }

  /** Returns whether the mark was there. */
  boolean take() {
    try {
      Path twin = inMemory(new String(CheckedFile.read(file), UTF_8));
      // Every user may write to shared memory.
      if (!Files.getOwner(twin, NOFOLLOW_LINKS).equals(Files.getOwner(file))) {
        return false;
      }
      String atTheStop = Files.readString(twin);
      Files.delete(twin);
      return atTheStop.equals(checksum());
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "No mark of the last stop", e);
      return false;
    }
  }

  /**
   * Of the segments' names and sizes, and of the log's content, where damage passes for a torn end.
   */
  private String checksum() throws IOException {
    var sum = new CRC32C();
    // Other files are not history, and some, such as lost+found, may not be ours to read.
    for (Path top : Directories.list(store)) {
      if (top.getFileName().toString().matches("(pages|run)-.*")) {
        add(top, sum);
      }
    }
    return Long.toHexString(sum.getValue());
  }

  private static void add(Path path, CRC32C sum) throws IOException {
    if (Files.isDirectory(path)) {
      for (Path each : Directories.list(path)) {
        sum.update((each.getFileName() + " " + Files.size(each) + "\n").getBytes(UTF_8));
      }
    } else {
      try (var in = new CheckedInputStream(Files.newInputStream(path), sum)) {
        in.transferTo(OutputStream.nullOutputStream());
      }
    }
  }

  private static Path inMemory(String id) {
    return Path.of("/dev/shm", "cutwatch-store-" + id);
  }
}
