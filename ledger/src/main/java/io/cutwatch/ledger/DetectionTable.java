package io.cutwatch.ledger;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.ledger.Command.RecordDetections.Encoded;
import io.cutwatch.model.Detection;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;

/**
 * Lays detections out in a table. Numbers are 64 bits, big-endian.
 *
 * <pre>
 * run 'S' sequence          -> watch id, detection
 * run 'W' series ordinal    -> sequence             (a series is a watch with its re-armings)
 * run 'I' watch id instance -> sequence
 * </pre>
 */
final class DetectionTable {
  private static final byte BY_SEQUENCE = 'S';
  private static final byte BY_WATCH = 'W';
  private static final byte BY_INSTANCE = 'I';
  private static final byte[] NOTHING = {};

  private final Table table;

  DetectionTable(Table table) {
    this.table = table;
  }

  /** Adds the detections of instances that have none, and counts them in the run and the watch. */
  boolean add(RunRecord run, WatchRecord watch, List<Encoded> detections) {
    List<Map.Entry<byte[], byte[]>> entries = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    long added = 0;
    for (Encoded detection : detections) {
      byte[] instanceKey = instanceKey(run.id, watch.id(), detection.instance());
      if (!seen.add(detection.instance()) || table.get(instanceKey) != null) {
        continue;
      }
      added++;
      long sequence = run.detections + added;
      byte[] value =
          ByteBuffer.allocate(Long.BYTES + detection.bytes().length)
              .putLong(watch.id())
              .put(detection.bytes())
              .array();
      byte[] ordinalKey = key(run.id, BY_WATCH, watch.series(), bytes(watch.detections + added));
      entries.add(Map.entry(key(run.id, BY_SEQUENCE, sequence, NOTHING), value));
      entries.add(Map.entry(ordinalKey, bytes(sequence)));
      entries.add(Map.entry(instanceKey, bytes(sequence)));
    }
    table.putAll(entries);
    run.detections += added;
    watch.detections += added;
    return added > 0;
  }

  void deleteRun(long run) {
    table.deleteRange(bytes(run), bytes(run + 1));
  }

  /** Returns the sequence number of the instance's detection, or 0. */
  long sequenceOfInstance(long run, long watchId, String instance) {
    return number(instanceKey(run, watchId, instance));
  }

  long sequenceOfOrdinal(long run, long series, long ordinal) {
    return number(key(run, BY_WATCH, series, bytes(ordinal)));
  }

  /** Reads the detections at the places after {@code after}, up to {@code last}. */
  List<RecordedDetection> page(
      long run, long after, long last, int limit, LongUnaryOperator sequenceOfPlace) {
    List<RecordedDetection> page = new ArrayList<>();
    long bytes = 0;
    for (long place = Math.max(0, after); place < last; place++) {
      if (page.size() >= limit || bytes >= LedgerView.PAGE_BYTES) {
        break;
      }
      long sequence = sequenceOfPlace.applyAsLong(place + 1);
      byte[] value = table.get(key(run, BY_SEQUENCE, sequence, NOTHING));
      if (value == null) {
        break; // The run has just been deleted.
      }
      Detection detection = Codec.decode(value, Long.BYTES, Detection.class);
      page.add(new RecordedDetection(sequence, ByteBuffer.wrap(value).getLong(), detection));
      bytes += value.length;
    }
    return page;
  }

  private long number(byte[] key) {
    byte[] value = table.get(key);
    return value == null ? 0 : ByteBuffer.wrap(value).getLong();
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
