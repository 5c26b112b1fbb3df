package io.cutwatch.store.partitions;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.model.HistoryIds;
import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.disk.Disk;
import io.cutwatch.store.disk.Records;
import io.cutwatch.store.mirror.Mirror;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.Encoder;
import io.cutwatch.wire.Placement;
import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** What a store has of one run. Any thread may read it. */
public final class RunStorage {
  public static final String DIRECTORY_PREFIX = "run-";
  public static final String STARTS_FILE = "/starts";

  private static final long BEYOND_ANY_END = Long.MAX_VALUE / 2;

  public final String name;
  public final String directory;
  public final Map<Integer, Partition> partitions = new ConcurrentHashMap<>();

  /** For each history that has been trimmed, the first byte that is kept. Replaced whole. */
  public volatile Map<Long, Long> starts = Map.of();

  /** The histories that the run has lately forgotten. All of their bytes count as trimmed. */
  public volatile LongPredicate forgotten = history -> false;

  /** As its file has them. For the store's thread. */
  public Map<Long, Long> filedStarts = Map.of();

  /** For each lost history whose later bytes are trimmed, the first byte that no store has. */
  public volatile Map<Long, Long> lastingHoles = Map.of();

  /** Present while this node reads the run as it comes. */
  public volatile @Nullable Mirror mirror;

  /** Present along with the mirror. */
  public volatile @Nullable MirrorCache cache;

  public volatile boolean deleted;

  private boolean directoryIsDurable;

  public RunStorage(String name) {
    this.name = name;
    this.directory = directoryOf(name);
  }

  /** A hash, because a name must never become a path. */
  public static String directoryOf(String name) {
    byte[] hash = sha256().digest(name.getBytes(UTF_8));
    return DIRECTORY_PREFIX + HexFormat.of().formatHex(hash, 0, 16);
  }

  public static MessageDigest sha256() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }

  public long start(long history) {
    Map<Long, Long> all = starts;
    Long start = all.isEmpty() ? null : all.get(history);
    return start != null ? start : forgotten.test(history) ? BEYOND_ANY_END : 0;
  }

  public boolean isForgotten(long history) {
    return forgotten.test(history);
  }

  /** The run's starts, with those that these offsets raise. */
  public Map<Long, Long> startsAfter(Map<Long, Long> offsets) {
    Map<Long, Long> next = new HashMap<>(starts);
    offsets.forEach(
        (history, offset) -> {
          if (offset > start(history)) {
            next.put(history, offset);
          }
        });
    next.keySet().removeIf(this::isForgotten);
    return next;
  }

  /** Replaces the file of starts, atomically and durably. For the thread that writes its files. */
  public void writeStarts(Disk disk, Map<Long, Long> next) throws IOException {
    Encoder record = Records.begin(new Encoder()).text(name);
    next.forEach((history, start) -> record.number(history).number(start));
    Records.end(record, 0);
    String draft = directory + STARTS_FILE + Segment.DRAFT_SUFFIX;
    disk.delete(draft);
    disk.forFreeing().writeAndSync(draft, 0, record.array(), record.size());
    disk.rename(draft, directory + STARTS_FILE);
    syncDirectory(disk);
  }

  /** Reads what follows the run's name in a record of starts. */
  public static Map<Long, Long> readStarts(Decoder record) {
    Map<Long, Long> starts = new HashMap<>();
    while (record.hasMore()) {
      starts.put(record.number(), record.length());
    }
    return starts;
  }

  /** Makes the names of its files durable. For the thread that writes them. */
  void syncDirectory(Disk disk) throws IOException {
    disk.syncDirectory(directory);
    if (!directoryIsDurable) {
      disk.syncDirectory("");
      directoryIsDurable = true;
    }
  }

  /** Whether a {@link #read} would find these bytes, unless they are damaged. */
  public boolean has(long history, long offset, int length) {
    var asking = new Read(history, offset, null, 0, length);
    MirrorCache cached = cache;
    Partition partition = partitions.get(Placement.groupOf(history));
    if (partition != null) {
      if (partition.coverage.firstMissing(history, offset) < asking.to) {
        partition.recent.transpose();
      }
      asking.cover(offset, partition.coverage.firstMissing(history, offset));
    }
    if (cached != null && !asking.isDone()) {
      cached.read(asking);
    }
    return asking.isDone();
  }

  /** Reads from what is on this node, and throws unless all of it is. */
  public void read(Read read) throws IOException {
    if (read.from < start(read.history)) {
      throw new IOException("history " + HistoryIds.format(read.history) + " has been trimmed");
    }
    MirrorCache cached = cache;
    Partition partition = partitions.get(Placement.groupOf(read.history));
    // Bytes in memory are behind locks, which a checker in a backlog would mostly wait for.
    if (partition != null && partition.readIfFiled(read)) {
      return;
    }
    if (cached != null) {
      cached.read(read);
    }
    if (partition != null && !read.isDone()) {
      partition.read(read);
    }
    if (!read.isDone()) {
      throw new IOException(
          "history " + HistoryIds.format(read.history) + " is not here to byte " + read.to);
    }
  }
}
