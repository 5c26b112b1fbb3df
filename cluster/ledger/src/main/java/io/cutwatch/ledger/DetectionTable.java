package io.cutwatch.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.wire.Decoder;
import io.cutwatch.wire.DetectionCodec;
import io.cutwatch.wire.Encoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Lays detections out in a table, in blocks: a few that one command added, and that therefore
 * follow each other both in the run and in their watch. Numbers in keys are 64 bits, big-endian.
 *
 * <pre>
 * run 'S' 0 last sequence      -> first sequence, count, watch id, (instance, detection)...
 * run 'W' series last ordinal  -> first ordinal, first sequence, count
 * run 'I' watch id instance    -> sequence
 * </pre>
 *
 * A series is a watch with its re-armings.
 */
final class DetectionTable {
  static final byte BY_SEQUENCE = 'S';
  private static final byte BY_WATCH = 'W';
  private static final byte BY_INSTANCE = 'I';
  private static final int BLOCK_BYTES = 16 << 10;

  private final Table table;

  DetectionTable(Table table) {
    this.table = table;
  }

  /** One watch's part of a command. Making it throws if that is malformed. */
  static final class Part {
    final RunRecord run;
    final WatchRecord watch;
    final int largestBytes;

    /** Those whose instances had none, once the part has been added. */
    final List<Encoded> fresh = new ArrayList<>();

    /** How many of those the watch lists as known. */
    long known;

    private final long watchId;
    private final List<WatchRecord> overtaken;
    private final List<Encoded> detections;
    private final List<byte[]> keys;

    Part(RunRecord run, WatchRecord watch, Command.RecordDetections command) {
      this.run = run;
      this.watch = watch;
      watchId = command.watchId();
      detections = watch.arming(watchId).whileArmed(command.detections());
      overtaken = watch.overtakenBefore(watchId);
      keys = new ArrayList<>(detections.size());
      int largest = 0;
      for (Encoded found : detections) {
        watch.requireName(DetectionCodec.watchOf(found.bytes()));
        keys.add(instanceKey(run.id, watchId, found.instance()));
        largest = Math.max(largest, found.bytes().length);
      }
      largestBytes = largest;
    }
  }

  /** Adds the detections of instances that have none, in one write. The caller counts them. */
  void add(List<Part> parts) {
    List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
    Set<ByteBuffer> seen = new HashSet<>();
    Map<RunRecord, Long> sequences = new HashMap<>();
    Map<WatchRecord, Long> ordinals = new HashMap<>();
    for (Part part : parts) {
      long sequence = sequences.getOrDefault(part.run, part.run.detections);
      long ordinal = ordinals.getOrDefault(part.watch, part.watch.detections);
      for (int i = 0; i < part.keys.size(); i++) {
        byte[] key = part.keys.get(i);
        if (table.get(key) == null && seen.add(ByteBuffer.wrap(key))) {
          long recorded = sequenceUnderArmingBefore(part, part.detections.get(i));
          if (recorded == 0) {
            part.fresh.add(part.detections.get(i));
          }
          entries.add(
              Map.entry(key, bytes(recorded == 0 ? sequence + part.fresh.size() : recorded)));
        }
      }
      part.known = part.watch.countKnown(part.fresh);
      addBlocks(part, sequence, ordinal, entries);
      sequences.put(part.run, sequence + part.fresh.size());
      ordinals.put(part.watch, ordinal + part.fresh.size());
    }
    table.putAll(entries);
  }

  /** 0 unless this very match was recorded while the re-arming was on its way to the ledger. */
  private long sequenceUnderArmingBefore(Part part, Encoded found) {
    for (WatchRecord arming : part.overtaken) {
      WatchRecord latest = part.overtaken.get(0);
      long sequence = sequenceOfInstance(part.run.id, arming.id(), found.instance());
      if (latest.wasOvertakenBy(sequence)
          && pageOfRun(part.run.id, sequence - 1, sequence, 1).stream()
              .anyMatch(recorded -> latest.tookFromNext(recorded.detection(), found))) {
        return sequence;
      }
    }
    return 0;
  }

  private static void addBlocks(
      Part part, long lastSequence, long lastOrdinal, List<Map.Entry<byte[], byte[]>> entries) {
    List<Encoded> fresh = part.fresh;
    long run = part.run.id;
    for (int from = 0, to; from < fresh.size(); from = to) {
      to = endOfBlock(fresh, from);
      long sequence = lastSequence + from + 1;
      Encoder block = new Encoder().number(sequence).number(to - from).number(part.watchId);
      fresh.subList(from, to).forEach(found -> block.text(found.instance()).bytes(found.bytes()));
      entries.add(Map.entry(key(run, BY_SEQUENCE, 0, bytes(lastSequence + to)), block.toBytes()));
      Encoder pointer =
          new Encoder().number(lastOrdinal + from + 1).number(sequence).number(to - from);
      byte[] ordinalKey = key(run, BY_WATCH, part.watch.series(), bytes(lastOrdinal + to));
      entries.add(Map.entry(ordinalKey, pointer.toBytes()));
    }
  }

  /** How many detections a block of a run's sequence has. */
  static long countIn(byte[] block) {
    var in = new Decoder(block);
    in.number();
    return in.number();
  }

  private static int endOfBlock(List<Encoded> detections, int from) {
    int to = from;
    for (int bytes = 0; to < detections.size() && bytes < BLOCK_BYTES; to++) {
      bytes += detections.get(to).bytes().length;
    }
    return to;
  }

  /** As {@link LedgerView#rowsOf}. Those of the {@link BaseTable} are among them. */
  List<Map.Entry<byte[], byte[]>> rowsOfRun(long run, byte @Nullable [] afterKey) {
    List<Map.Entry<byte[], byte[]>> rows = new ArrayList<>();
    var size = new AtomicLong();
    table.scan(
        afterKey == null ? bytes(run) : Arrays.copyOf(afterKey, afterKey.length + 1),
        bytes(run + 1),
        (key, value) -> {
          rows.add(Map.entry(key, value));
          return size.addAndGet(key.length + value.length) < LedgerView.PAGE_BYTES / 4;
        });
    return rows;
  }

  void deleteRun(long run) {
    table.deleteRange(bytes(run), bytes(run + 1));
    table.reclaim(bytes(run), bytes(run + 1));
  }

  /** Returns the sequence number of the instance's detection, or 0. */
  long sequenceOfInstance(long run, long watchId, String instance) {
    byte[] value = table.get(instanceKey(run, watchId, instance));
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
  }

  /** Reads a run's detections with the sequence numbers after {@code after}, up to {@code last}. */
  List<RecordedDetection> pageOfRun(long run, long after, long last, int limit) {
    var page = new Page(run, limit);
    page.read(Math.max(0, Math.min(after, last)) + 1, last);
    return page.found;
  }

  /** Reads a watch's detections with the ordinals after {@code after}, up to {@code last}. */
  List<RecordedDetection> pageOfWatch(long run, long series, long after, long last, int limit) {
    var page = new Page(run, limit);
    long ordinal = Math.max(0, Math.min(after, last)) + 1;
    while (ordinal <= last && page.hasRoom()) {
      Decoder block = blockWith(run, BY_WATCH, series, ordinal);
      if (block == null) {
        break;
      }
      long passed = ordinal - block.number();
      long sequence = block.number() + passed;
      long count = Math.min(block.number() - passed, last - ordinal + 1);
      page.read(sequence, sequence + count - 1);
      ordinal += count;
    }
    return page.found;
  }

  /** Null if the run has just been deleted. */
  private @Nullable Decoder blockWith(long run, byte kind, long group, long place) {
    byte[] block =
        table.first(
            key(run, kind, group, bytes(place)), key(run, kind, group, bytes(Long.MAX_VALUE)));
    return block == null ? null : new Decoder(block);
  }

  private final class Page {
    final List<RecordedDetection> found = new ArrayList<>();
    private final long run;
    private final int limit;
    private long bytes;

    Page(long run, int limit) {
      this.run = run;
      this.limit = limit;
    }

    boolean hasRoom() {
      return found.size() < limit && bytes < LedgerView.PAGE_BYTES;
    }

    /** A reader that keeps up wants just the newest block, which a table finds without a seek. */
    private @Nullable Decoder blockFrom(long next, long last) {
      boolean near = found.isEmpty() && last - next < limit;
      byte[] newest = near ? table.get(key(run, BY_SEQUENCE, 0, bytes(last))) : null;
      return newest != null && new Decoder(newest).number() <= next
          ? new Decoder(newest)
          : blockWith(run, BY_SEQUENCE, 0, next);
    }

    void read(long first, long last) {
      long next = first;
      while (next <= last && hasRoom()) {
        Decoder block = blockFrom(next, last);
        if (block == null) {
          return;
        }
        long start = block.number();
        long end = Math.min(last + 1, start + block.number());
        long watchId = block.number();
        for (long passed = start; passed < next; passed++) {
          block.skip();
          block.skip();
        }
        for (; next < end && hasRoom(); next++) {
          String instance = block.text(Integer.MAX_VALUE);
          byte[] stored = block.bytes();
          bytes += stored.length;
          found.add(new RecordedDetection(next, watchId, instance, stored));
        }
      }
    }
  }

  private static byte[] instanceKey(long run, long watchId, String instance) {
    return key(run, BY_INSTANCE, watchId, instance.getBytes(UTF_8));
  }

  private static byte[] key(long run, byte kind, long number, byte[] rest) {
    return ByteBuffer.allocate(2 * Long.BYTES + 1 + rest.length)
        .putLong(run)
        .put(kind)
        .putLong(number)
        .put(rest)
        .array();
  }

  private static byte[] bytes(long number) {
    return ByteBuffer.allocate(Long.BYTES).putLong(number).array();
  }
}
