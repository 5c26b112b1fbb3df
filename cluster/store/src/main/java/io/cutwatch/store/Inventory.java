package io.cutwatch.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.os.Directories;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.store.partitions.Segment;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The logs and segments that a store has found at its start or has written since. It never looks at
 * them again, so what is changed behind the store's back differs from it.
 */
final class Inventory {
  /** The start of a log, by its content, since damage in a log passes for a torn end. */
  record Prefix(long bytes, int checksum) {}

  private static final Logger LOG = LoggerFactory.getLogger(Inventory.class);
  private static final int LOG_BYTES = 2 * Long.BYTES + Integer.BYTES;

  private final Path store;
  private final Map<Long, Prefix> logs = new HashMap<>();
  private final NavigableMap<String, Long> segments = new TreeMap<>();

  /** Of the segments' fingerprints, since they are too many to note at each sync. */
  private long sum;

  /** What the change in hand adds to the sum. A kill may come before it or after. */
  private long pending;

  private long vanished;
  private boolean isWhole = true;

  Inventory(Path store) {
    this.store = store;
    try {
      // Other files are not history, and some, such as lost+found, may not be ours to read.
      for (Path top : Directories.list(store)) {
        String name = top.getFileName().toString();
        if (LogFile.isName(name)) {
          findLog(LogFile.numberOf(name));
        } else if (name.startsWith(RunStorage.DIRECTORY_PREFIX)) {
          findSegments(name);
        }
      }
    } catch (IOException e) {
      LOG.debug("Cannot list the store's files", e);
      isWhole = false;
    }
  }

  private void findLog(long number) {
    try {
      logs.put(number, prefixOnDisk(number, Long.MAX_VALUE));
    } catch (IOException e) {
      LOG.debug("Cannot read a log, which the store will report", e);
    }
  }

  private void findSegments(String directory) throws IOException {
    for (Path file : Directories.list(store.resolve(directory))) {
      String name = directory + "/" + file.getFileName();
      if (Segment.isFile(name)) {
        addSegment(name, fingerprint(name, file));
      }
    }
  }

  private Prefix prefixOnDisk(long log, long mostBytes) throws IOException {
    try (var file = new RandomAccessFile(store.resolve(new LogFile(log, 0).name()).toFile(), "r")) {
      long bytes = Math.min(mostBytes, file.length());
      var checksum = new CRC32C();
      byte[] buffer = new byte[1 << 16];
      for (long at = 0; at < bytes; at += buffer.length) {
        int count = (int) Math.min(buffer.length, bytes - at);
        file.readFully(buffer, 0, count);
        checksum.update(buffer, 0, count);
      }
      return new Prefix(bytes, (int) checksum.getValue());
    }
  }

  /**
   * Of a segment's name, its size and the checksum of its directory, which says what bytes it has.
   * The store itself finds damage in those.
   */
  static long fingerprint(String name, Path content) {
    ByteBuffer facts = ByteBuffer.allocate(2 * Long.BYTES);
    try (var file = new RandomAccessFile(content.toFile(), "r")) {
      facts.putLong(file.length());
      long directoryEnd = file.length() - Integer.BYTES;
      file.seek(directoryEnd);
      file.seek(directoryEnd - file.readInt());
      facts.putLong(file.readLong());
    } catch (IOException e) {
      LOG.debug("Cannot read a segment, which the store will report", e);
    }
    MessageDigest digest = RunStorage.sha256();
    digest.update(name.getBytes(UTF_8));
    return ByteBuffer.wrap(digest.digest(facts.array())).getLong();
  }

  boolean hasLog(long number) {
    return logs.containsKey(number);
  }

  void putLog(long number, Prefix synced) {
    logs.put(number, synced);
  }

  void removeLog(long number) {
    logs.remove(number);
  }

  List<String> segmentsIn(String directory) {
    return List.copyOf(segments.subMap(directory + "/", directory + "/\uffff").keySet());
  }

  void aboutToAdd(long fingerprint) {
    pending = fingerprint;
  }

  void addSegment(String name, long fingerprint) {
    removeSegments(List.of(name));
    segments.put(name, fingerprint);
    sum += fingerprint;
  }

  void aboutToRemove(List<String> names) {
    pending = -sumOf(names);
  }

  void removeSegments(List<String> names) {
    sum -= sumOf(names);
    names.forEach(segments::remove);
    pending = 0;
  }

  /** The segment went behind the store's back. It stays owed, so no disk covers the summary. */
  void segmentVanished(String name) {
    vanished += sumOf(List.of(name));
    removeSegments(List.of(name));
  }

  void writeOffVanished() {
    vanished = 0;
  }

  private long sumOf(List<String> names) {
    return names.stream().mapToLong(name -> segments.getOrDefault(name, 0L)).sum();
  }

  byte[] summary() {
    ByteBuffer bytes = ByteBuffer.allocate(3 * Long.BYTES + logs.size() * LOG_BYTES);
    bytes.putLong(sum + vanished).putLong(sum + vanished + pending).putLong(logs.size());
    logs.forEach(
        (number, prefix) -> bytes.putLong(number).putLong(prefix.bytes).putInt(prefix.checksum));
    return bytes.array();
  }

  /** Whether the disk has the very segments of an earlier summary, and at least its logs. */
  boolean covers(ByteBuffer summary) {
    long before = summary.getLong();
    long after = summary.getLong();
    try {
      for (long left = summary.getLong(); left > 0; left--) {
        long log = summary.getLong();
        var synced = new Prefix(summary.getLong(), summary.getInt());
        if (!synced.equals(prefixOnDisk(log, synced.bytes))) {
          return false;
        }
      }
    } catch (IOException e) {
      LOG.debug("A log that was synced cannot be read", e);
      return false;
    }
    return isWhole && (sum == before || sum == after);
  }
}
