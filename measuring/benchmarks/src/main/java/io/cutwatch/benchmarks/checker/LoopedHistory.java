package io.cutwatch.benchmarks.checker;

import static io.cutwatch.history.HistoryFormat.FLAG;
import static io.cutwatch.history.HistoryFormat.ID_BYTES;
import static io.cutwatch.history.HistoryFormat.LOWER;
import static io.cutwatch.history.HistoryFormat.LOWER_KEY;
import static io.cutwatch.history.HistoryFormat.MARK;
import static io.cutwatch.history.HistoryFormat.MARK_ALIVE;
import static io.cutwatch.history.HistoryFormat.OPEN;
import static io.cutwatch.history.HistoryFormat.PEER;
import static io.cutwatch.history.HistoryFormat.RAISE;
import static io.cutwatch.history.HistoryFormat.RAISE_KEY;

import io.cutwatch.history.HistoryDecoder;
import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.IntArrayList;

/**
 * A recorded history made endless: its declarations, and then its other records, lap after lap.
 * Records hold only differences, so a lap can repeat once it ends with all flags down, and with all
 * clocks equally far on. It needs direct stamps, and no restart.
 */
final class LoopedHistory {
  /** A key that is new in each lap has this much added to it for each. */
  private static final int LAP_SHIFT = 28;

  private static final int KEY_BYTES = 7;
  private static final long FIRST_STAND_IN = 1L << (LAP_SHIFT - 1);

  private record Up(int lowering, long flag, long key) {}

  final long id;

  /** Where each shipment ends within a lap, but for the last, which ends with the lap. */
  final int[] shipmentEnds;

  private final ByteArrayOutputStream head = new ByteArrayOutputStream();
  private final ByteArrayOutputStream body = new ByteArrayOutputStream();
  private final IntArrayList keyPlaces = new IntArrayList();
  private final boolean freshKeys;
  private final Map<String, Long> standIns;
  private byte[] declarations = {};
  private byte[] lap = {};
  private int[] keys = {};
  private int peers;
  private long time;
  private long elapsedMicros;

  /** {@code standIns}, which all histories share, gets a small number for each other key. */
  LoopedHistory(
      long id, byte[] recorded, int[] lengths, boolean freshKeys, Map<String, Long> standIns) {
    this.standIns = standIns;
    this.id = id;
    this.freshKeys = freshKeys;
    shipmentEnds = new int[lengths.length];
    Set<Up> up = new LinkedHashSet<>();
    var record = new HistoryDecoder();
    record.feed(recorded, 0, recorded.length);
    for (int shipment = 0; shipment < lengths.length; shipment++) {
      while (record.offset() < lengths[shipment]) {
        copyRecord(recorded, record, up);
      }
      shipmentEnds[shipment] = body.size();
    }
    up.forEach(flag -> change(flag.lowering, flag.flag, 0, flag.key));
    time = record.time() + up.size();
  }

  private void copyRecord(byte[] recorded, HistoryDecoder record, Set<Up> up) {
    int from = record.offset();
    long wallBefore = record.wall();
    int type = record.next();
    long elapsed = type == OPEN ? 0 : record.wall() - wallBefore;
    elapsedMicros += elapsed;
    peers += type == PEER ? 1 : 0;
    switch (type) {
      case OPEN, PEER, FLAG -> head.write(recorded, from, record.offset() - from);
      case MARK -> markAlive(elapsed);
      case RAISE, LOWER, RAISE_KEY, LOWER_KEY -> {
        long key = type >= RAISE_KEY ? smallKey(record) : 0;
        var flag = new Up(type >= RAISE_KEY ? LOWER_KEY : LOWER, record.argument(), key);
        up.remove(flag);
        if (type != flag.lowering) {
          up.add(flag);
        }
        change(type, record.argument(), elapsed, key);
      }
      default -> body.write(recorded, from, record.offset() - from);
    }
  }

  private long smallKey(HistoryDecoder change) {
    long key = change.keyNumber();
    return key >= 0 && key < FIRST_STAND_IN
        ? key
        : standIns.computeIfAbsent(change.key(), text -> FIRST_STAND_IN + standIns.size());
  }

  private void change(int type, long flag, long elapsed, long key) {
    number(32 * flag + 2L * type + 1);
    number(elapsed);
    if (type >= RAISE_KEY) {
      if (freshKeys) {
        keyPlaces.addInt(body.size());
      }
      // Filled out, so that a later lap's key fits in the same place.
      number(freshKeys ? 2 * key | 1L << (7 * (KEY_BYTES - 1)) : 2 * key);
    }
  }

  private void markAlive(long elapsed) {
    number(32L * MARK_ALIVE + 2L * MARK + 1);
    number(elapsed);
  }

  private void number(long value) {
    long rest = value;
    for (; rest >>> 7 != 0; rest >>>= 7) {
      body.write((int) rest | 0x80);
    }
    body.write((int) rest);
  }

  /** Ends every history's lap: the first hears from all, and then all hear from it. */
  static void closeLaps(List<LoopedHistory> all) {
    LoopedHistory first = all.get(0);
    all.forEach(other -> first.hear(other, other.time));
    long barrier = first.time;
    long lapMicros = all.stream().mapToLong(each -> each.elapsedMicros).max().orElseThrow();
    for (LoopedHistory each : all) {
      each.hear(first, barrier);
      each.markAlive(lapMicros - each.elapsedMicros);
      each.declarations = each.head.toByteArray();
      each.lap = each.body.toByteArray();
      each.keys = each.keyPlaces.toIntArray();
      each.shipmentEnds[each.shipmentEnds.length - 1] = each.lap.length;
    }
  }

  private void hear(LoopedHistory sender, long sentAt) {
    head.write(2 * PEER + 1);
    for (int i = 0; i < ID_BYTES; i++) {
      head.write((int) (sender.id >>> (Byte.SIZE * i)));
    }
    number(2L * peers++);
    number((sentAt - time) << 1 ^ (sentAt - time) >> 63);
    time = Math.max(time, sentAt) + 1;
  }

  /** Its length after so many shipments. */
  long length(long shipments) {
    int within = (int) (shipments % shipmentEnds.length);
    long laps = shipments / shipmentEnds.length;
    return shipments == 0
        ? 0
        : declarations.length + laps * lap.length + (within == 0 ? 0 : shipmentEnds[within - 1]);
  }

  void read(long offset, byte[] into, int at, int length) {
    for (int done = 0, count; done < length; done += count) {
      long inLaps = offset + done - declarations.length;
      byte[] source = inLaps < 0 ? declarations : lap;
      int from = (int) (inLaps < 0 ? offset + done : inLaps % lap.length);
      count = Math.min(length - done, source.length - from);
      System.arraycopy(source, from, into, at + done, count);
      if (inLaps >= 0 && freshKeys) {
        renewKeys(inLaps / lap.length, from, count, into, at + done);
      }
    }
  }

  private void renewKeys(long lapNumber, int from, int count, byte[] into, int at) {
    long added = lapNumber << (LAP_SHIFT + 1);
    int found = Arrays.binarySearch(keys, from - KEY_BYTES);
    for (int k = found < 0 ? -found - 1 : found; k < keys.length && keys[k] < from + count; k++) {
      for (int i = Math.max(0, from - keys[k]); i < KEY_BYTES && keys[k] + i < from + count; i++) {
        into[at + keys[k] + i - from] ^= (byte) ((added >>> (7 * i)) & 0x7f);
      }
    }
  }
}
