package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.Hash;
import java.io.FileInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds the histories of one process's name without listing the run's directory, which grows with
 * every process that the run has had here. It is not synced, since no history is continued after a
 * reboot. Files are used as streams, since a caller's interrupt would fail a channel.
 *
 * <pre>
 * index      a byte for each history; it exists once those of older probes are listed too
 * index.XX   16 bytes for each history whose name's hash starts so: that hash, the id
 * </pre>
 */
final class NameIndex {
  private static final String COUNT_FILE = "index";
  private static final int ROW_BYTES = 2 * Long.BYTES;

  private final SpoolRun run;

  private NameIndex(SpoolRun run) {
    this.run = run;
  }

  /** Lists the directory only if it has no index. Several processes may do that at once. */
  static NameIndex of(SpoolRun run) throws IOException {
    NameIndex index = new NameIndex(run);
    if (!Files.exists(index.countFile())) {
      for (SpoolEntry entry : run.histories()) {
        index.addRow(entry.nameHash(), entry.id());
      }
      PrivateFiles.create(index.countFile());
    }
    return index;
  }

  /** How many histories have been added. */
  long count() throws IOException {
    return Files.size(countFile());
  }

  /** Comes before the history's file is created, so that a kill cannot leave one unlisted. */
  void add(SpoolEntry entry) throws IOException {
    addRow(entry.nameHash(), entry.id());
    append(countFile(), new byte[1]);
  }

  /**
   * The histories that have a file, archived or not, and whose name has the same hash as this one.
   */
  List<SpoolEntry> namesakes(String process) throws IOException {
    long hash = Hash.of(0, process);
    if (!Files.exists(bucket(hash))) {
      return List.of();
    }
    Set<SpoolEntry> found = new LinkedHashSet<>();
    try (InputStream in = new FileInputStream(bucket(hash).toFile())) {
      ByteBuffer rows = ByteBuffer.wrap(in.readAllBytes()).order(ByteOrder.LITTLE_ENDIAN);
      for (int at = 0; at + ROW_BYTES <= rows.limit(); at += ROW_BYTES) {
        if (rows.getLong(at) == hash) {
          found.add(SpoolEntry.of(run, process, rows.getLong(at + Long.BYTES)));
        }
      }
    }
    return found.stream()
        .filter(entry -> Files.exists(entry.file()) || Files.exists(Archive.fileOf(entry)))
        .toList();
  }

  /** A row never crosses a disk block, so even a full disk takes all of it or none. */
  private void addRow(long hash, long id) throws IOException {
    ByteBuffer row = ByteBuffer.allocate(ROW_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    append(bucket(hash), row.putLong(hash).putLong(id).array());
  }

  private static void append(Path file, byte[] bytes) throws IOException {
    PrivateFiles.create(file);
    try (OutputStream out = new FileOutputStream(file.toFile(), true)) {
      out.write(bytes);
    }
  }

  private Path countFile() {
    return run.directory().resolve(COUNT_FILE);
  }

  private Path bucket(long hash) {
    byte first = (byte) (hash >>> (Long.SIZE - Byte.SIZE));
    return run.directory().resolve(COUNT_FILE + '.' + HexFormat.of().toHexDigits(first));
  }
}
