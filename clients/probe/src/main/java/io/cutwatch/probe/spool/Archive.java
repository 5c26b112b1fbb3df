package io.cutwatch.probe.spool;

import io.cutwatch.probe.StampKind;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Where a shipper puts the spools of processes that ended some time ago, so that a run's directory
 * holds little but those that live. A spool there keeps only what a restart needs. Whoever moves
 * one in or out holds its turn to write.
 */
final class Archive {
  private static final String DIRECTORY = "ended";

  /**
   * A subdirectory is named by so many digits of the process's hash, so that each is deleted
   * quickly.
   */
  private static final int SHARD_DIGITS = 2;

  private Archive() {}

  static Path fileOf(SpoolEntry entry) {
    String name = entry.file().getFileName().toString();
    return entry
        .file()
        .resolveSibling(DIRECTORY)
        .resolve(name.substring(0, SHARD_DIGITS))
        .resolve(name);
  }

  /** A vector clock is saved behind the slots, so only a spool of direct stamps is cut short. */
  static void put(SpoolEntry entry, StampKind kind) throws IOException {
    Path archived = fileOf(entry);
    PrivateFiles.createDirectories(Objects.requireNonNull(archived.getParent()));
    Files.move(entry.file(), archived, StandardCopyOption.ATOMIC_MOVE);
    if (kind == StampKind.DIRECT) {
      try (RandomAccessFile file = new RandomAccessFile(archived.toFile(), "rw")) {
        file.setLength(SpoolFile.HEADER_BYTES);
      }
    }
  }

  /** Brings a spool back if it is here, with all its disk space, and durably. */
  static void restore(SpoolEntry entry, StampKind kind) throws IOException {
    Path archived = fileOf(entry);
    if (Files.exists(archived)) {
      try (FileChannel file = FileChannel.open(archived, StandardOpenOption.WRITE)) {
        for (long size = file.size(); size < SpoolFile.size(kind); ) {
          size +=
              file.write(
                  ByteBuffer.allocate(
                      (int) Math.min(SpoolFile.BLOCK_BYTES, SpoolFile.size(kind) - size)),
                  size);
        }
        file.force(true);
      }
      Files.move(archived, entry.file(), StandardCopyOption.ATOMIC_MOVE);
      PrivateFiles.sync(entry.file().resolveSibling("."));
    }
  }

  static Map<Long, Long> lengthsIn(SpoolRun run) throws IOException {
    Map<Long, Long> lengths = new HashMap<>();
    for (SpoolEntry entry : entriesOf(run)) {
      lengths.put(entry.id(), released(fileOf(entry)));
    }
    return lengths;
  }

  /** Each names its file as it was before it came here. */
  static List<SpoolEntry> entriesOf(SpoolRun run) throws IOException {
    List<SpoolEntry> entries = new ArrayList<>();
    for (Path shard : PrivateFiles.list(run.directory().resolve(DIRECTORY), "", "")) {
      for (Path file : PrivateFiles.list(shard, "", SpoolEntry.SUFFIX)) {
        SpoolEntry.parse(run.name(), run.directory().resolve(file.getFileName()))
            .ifPresent(entries::add);
      }
    }
    return entries;
  }

  /** Deletes a spool if it is here with this length, and returns whether it has. */
  static boolean discard(SpoolEntry entry, long length) throws IOException {
    try (WriterLock turn = new WriterLock(entry)) {
      if (!turn.tryTakeTurn() || Files.exists(entry.file())) {
        return false;
      }
      boolean discards = released(fileOf(entry)) == length && Files.deleteIfExists(fileOf(entry));
      Files.deleteIfExists(entry.lockFile());
      return discards;
    }
  }

  /**
   * It was the length when the spool came here, and no restart moves it. The file is not mapped,
   * since an archive may have more files than a process may have mappings.
   */
  private static long released(Path archived) throws IOException {
    ByteBuffer word = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    try (FileChannel file = FileChannel.open(archived)) {
      return file.read(word, SpoolFile.RELEASED_AT) == Long.BYTES ? word.getLong(0) : 0;
    } catch (NoSuchFileException restarted) {
      return 0;
    }
  }

  /** Deletes a part of a run's archive, and returns whether none is left. */
  static boolean deleteSome(Path runDirectory) throws IOException {
    List<Path> shards = PrivateFiles.list(runDirectory.resolve(DIRECTORY), "", "");
    if (shards.isEmpty()) {
      Files.deleteIfExists(runDirectory.resolve(DIRECTORY));
      return true;
    }
    for (Path file : PrivateFiles.list(shards.get(0), "", "")) {
      Files.deleteIfExists(file);
    }
    Files.deleteIfExists(shards.get(0));
    return false;
  }
}
