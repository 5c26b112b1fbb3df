package io.cutwatch.checker.longruns;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.history.HistoryFormat;
import io.cutwatch.probe.StampKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * One process, which writes its history and keeps a whole vector clock of Lamport times beside it.
 * It uses no probe, since none would write a key that is no UTF-8, or jump ahead in time.
 */
final class Actor {
  record Stamp(int sender, long time, long[] clock) {}

  /**
   * @param flag as a watch names it, such as {@code lock[7]}; null for a restart, a doubt or an
   *     edge of a gap
   * @param clock has no entry for the process itself
   */
  record Event(long time, long[] clock, String flag, boolean raised, String note) {}

  /** A record of what it heard. */
  record Receive(long time, int sender, long sentAt) {}

  final int number;
  final List<Receive> receives = new ArrayList<>();
  final List<Event> events = new ArrayList<>();
  private final boolean direct;
  private final Map<Integer, Integer> peers = new HashMap<>();
  private final Map<Integer, Long> lastHeard = new HashMap<>();
  private final Map<String, Integer> flags = new HashMap<>();
  private final Map<String, List<Integer>> positions = new HashMap<>();
  private int peerCount;
  private int flagCount;
  private long time;
  private long[] clock;
  private long[] writtenClock;
  private byte[] bytes = new byte[64];
  private int length;

  /** With direct stamps, a {@code clockWidth} of 0 spares it the clock. */
  Actor(int number, StampKind kind, int clockWidth) {
    this.number = number;
    direct = kind == StampKind.DIRECT;
    clock = new long[clockWidth];
    writtenClock = clock;
    head(
        HistoryFormat.OPEN, HistoryFormat.OPEN_SCRIPTED | (direct ? HistoryFormat.OPEN_DIRECT : 0));
    varint(HistoryFormat.VERSION);
    id(number);
    text(name());
    text("");
    varint(0);
  }

  String name() {
    return "p" + number;
  }

  long history() {
    return number + 1L;
  }

  int length() {
    return length;
  }

  void read(long offset, byte[] into, int at, int count) {
    System.arraycopy(bytes, (int) offset, into, at, count);
  }

  Stamp stamp() {
    return new Stamp(number, time, clock);
  }

  void accept(Stamp stamp) {
    if (stamp.sender == number || stamp.time <= lastHeard.getOrDefault(stamp.sender, 0L)) {
      return;
    }
    lastHeard.put(stamp.sender, stamp.time);
    if (clock.length > 0) {
      long[] joined = clock.clone();
      for (int i = 0; i < joined.length; i++) {
        joined[i] = Math.max(joined[i], i == stamp.sender ? stamp.time : stamp.clock[i]);
      }
      joined[number] = 0;
      clock = joined;
    }
    if (direct) {
      heard(stamp.sender, stamp.time);
      time++;
    }
  }

  /** Both clocks jump, as if this one had done much unrecorded work before a round trip. */
  void jump(long distance, Actor other) {
    other.accept(new Stamp(number, time + distance, clock));
    other.set("jumped", true, null);
    other.set("jumped", false, null);
    accept(other.stamp());
    set("jumped", true, null);
    set("jumped", false, null);
  }

  void set(String flag, boolean raised, String note) {
    change(raised ? HistoryFormat.RAISE : HistoryFormat.LOWER, flag, note);
    add(new Event(++time, clock, flag, raised, note));
  }

  void set(String flag, byte[] key, boolean raised, String note) {
    change(raised ? HistoryFormat.RAISE_KEY : HistoryFormat.LOWER_KEY, flag, note);
    String text = new String(key, UTF_8);
    if (!text.isEmpty() && text.chars().allMatch(Character::isDigit)) {
      varint(2 * Long.parseLong(text));
    } else {
      varint(2L * key.length + 1);
      put(key);
    }
    add(new Event(++time, clock, flag + "[" + text + "]", raised, note));
  }

  /** As a full spool makes it do, it takes in these stamps with no record. */
  void acceptInGap(List<Stamp> stamps) {
    split(HistoryFormat.GAP);
    int recorded = length;
    int declared = peerCount;
    int received = receives.size();
    stamps.forEach(this::accept);
    writeClock();
    length = recorded;
    peerCount = declared;
    receives.subList(received, receives.size()).clear();
    peers.clear();
    writtenClock = new long[clock.length];
    head(HistoryFormat.SKIP, 0);
    varint(time);
    varint(events.size());
    split(HistoryFormat.RESUME);
  }

  private void split(int type) {
    writeClock();
    head(type, 0);
    varint(1);
    add(new Event(++time, clock, null, false, null));
  }

  /** It receives a message whose stamp is missing. */
  void doubt() {
    split(HistoryFormat.DAMAGE);
  }

  void restart() {
    split(HistoryFormat.RESTART);
    peers.clear();
    flags.clear();
  }

  void close() {
    writeClock();
    head(HistoryFormat.MARK, HistoryFormat.MARK_CLOSED);
    varint(1);
  }

  /** How many of its events there are up to this time. */
  int positionAt(long moment) {
    int low = 0;
    for (int high = events.size(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (events.get(middle).time <= moment) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Of the changes of a flag or, for null, of its restarts. */
  List<Integer> positionsOf(String flag) {
    return positions.getOrDefault(flag, List.of());
  }

  private void add(Event event) {
    events.add(event);
    positions.computeIfAbsent(event.flag, any -> new ArrayList<>()).add(events.size());
  }

  private void change(int type, String flag, String note) {
    if (!flags.containsKey(flag)) {
      flags.put(flag, flagCount++);
      head(HistoryFormat.FLAG, 0);
      text(flag);
    }
    writeClock();
    if (note != null) {
      head(HistoryFormat.NOTE, 0);
      text(note);
    }
    head(type, flags.get(flag));
    varint(1);
  }

  private void writeClock() {
    for (int i = 0; !direct && i < clock.length; i++) {
      if (clock[i] > writtenClock[i]) {
        heard(i, clock[i]);
      }
    }
    writtenClock = clock;
  }

  private void heard(int sender, long sentAt) {
    if (!peers.containsKey(sender)) {
      peers.put(sender, peerCount++);
      head(HistoryFormat.PEER, 0);
      id(sender);
    }
    varint(2L * peers.get(sender));
    varint((sentAt - time) << 1 ^ (sentAt - time) >> (Long.SIZE - 1));
    time = Math.max(time, sentAt);
    receives.add(new Receive(time + 1, sender, sentAt));
  }

  private void head(int type, long argument) {
    varint(HistoryFormat.head(type, argument));
  }

  private void id(int actor) {
    for (int i = 0; i < HistoryFormat.ID_BYTES; i++) {
      put((byte) ((actor + 1L) >>> Byte.SIZE * i));
    }
  }

  private void text(String text) {
    byte[] utf8 = text.getBytes(UTF_8);
    varint(utf8.length);
    put(utf8);
  }

  private void varint(long value) {
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      put((byte) (rest | 0x80));
    }
    put((byte) rest);
  }

  private void put(byte... more) {
    if (length + more.length > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + more.length));
    }
    System.arraycopy(more, 0, bytes, length, more.length);
    length += more.length;
  }
}
