package io.cutwatch.probe;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.history.Death;
import io.cutwatch.history.HistoryFormat;
import io.cutwatch.history.Provenance;
import io.cutwatch.probe.scripted.ScriptedProbe;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A strict reading of a history, written from the format's description, for tests to assert on. */
final class DecodedHistory {
  /** Each record in words, such as "raise lock[17]" or "heard a1@3". */
  final List<String> records = new ArrayList<>();

  /** The latest time heard of each history. */
  final Map<Long, Long> heard = new HashMap<>();

  final Set<String> trueFlags = new HashSet<>();
  long time;
  long position;
  long wall;

  /** What the latest seal says. */
  Death death;

  Provenance provenance;

  private final ByteBuffer in;
  private final List<Long> peers = new ArrayList<>();
  private final List<String> flags = new ArrayList<>();
  private boolean direct;

  DecodedHistory(byte[] bytes) {
    in = ByteBuffer.wrap(bytes);
    String previous = "";
    while (in.hasRemaining()) {
      long head = varint();
      String record = next(head);
      boolean ended = previous.equals("closed") || previous.equals("sealed");
      boolean sealsAgain = ended && record.equals("gap") && head / 32 == HistoryFormat.GAP_AT_END;
      if (previous.isEmpty() != record.startsWith("open")
          || previous.equals("gap") != record.equals("skip")
          || (ended && !record.equals("restart") && !sealsAgain)) {
        throw new AssertionError(record + " cannot follow " + previous);
      }
      if (sealsAgain) {
        // Only a sealer may add a gap to an ended history, and it records nothing else.
        records.add(record);
        records.add(next(varint()));
        record = next(varint());
        assertThat(List.of(last(1).get(0), record)).containsExactly("skip", "sealed");
      }
      records.add(record);
      previous = record;
    }
  }

  static DecodedHistory of(ScriptedProbe probe) {
    return new DecodedHistory(probe.bytes());
  }

  long count(String prefix) {
    return records.stream().filter(record -> record.startsWith(prefix)).count();
  }

  List<String> last(int count) {
    return records.subList(records.size() - count, records.size());
  }

  private String next(long head) {
    return head % 2 == 0 ? heard(head / 2) : other((int) (head % 32 / 2), head / 32);
  }

  private String heard(long peer) {
    long id = peers.get((int) peer);
    long sentAt = time + signed();
    time = Math.max(time, sentAt) + (direct ? 1 : 0);
    heard.merge(id, sentAt, Math::max);
    return "heard " + Long.toHexString(id) + "@" + sentAt;
  }

  private String other(int type, long argument) {
    return switch (type) {
      case HistoryFormat.OPEN -> records.isEmpty() ? open(argument) : extended(argument);
      case HistoryFormat.PEER -> "peer " + Long.toHexString(added(peers, id()));
      case HistoryFormat.FLAG -> "flag " + added(flags, flagName());
      case HistoryFormat.RAISE, HistoryFormat.LOWER -> change(type, argument, false);
      case HistoryFormat.RAISE_KEY, HistoryFormat.LOWER_KEY -> change(type, argument, true);
      case HistoryFormat.NOTE -> "note " + text(varint());
      case HistoryFormat.DAMAGE -> event(argument == 1 ? "doubt" : "damage");
      case HistoryFormat.TAINT -> "taint";
      case HistoryFormat.GAP -> event("gap");
      case HistoryFormat.SKIP -> skip();
      case HistoryFormat.RESUME -> event(argument == 0 ? "resume" : "keys missing");
      case HistoryFormat.RESTART -> restart();
      case HistoryFormat.MARK -> mark(argument);
      default -> "unstamped " + argument;
    };
  }

  private String open(long bits) {
    direct = (bits & HistoryFormat.OPEN_DIRECT) != 0;
    assertThat(varint()).isEqualTo(HistoryFormat.VERSION);
    id();
    String process = text(varint());
    text(varint());
    wall = signed();
    if ((bits & HistoryFormat.OPEN_PROVENANCE) != 0) {
      provenance = new Provenance(signed(), signed(), signed());
    }
    return "open " + process;
  }

  private String extended(long extendedType) {
    if (extendedType == 2) {
      long value = signed();
      return next(varint()).replaceFirst("^raise", "set") + " " + value;
    }
    if (extendedType == 3) {
      String signal = varint() == 0 ? "signal" : "signal ahead";
      assertThat(varint()).isZero();
      return signal;
    }
    assertThat(extendedType).isOne();
    long flag = varint();
    assertThat(varint()).isOne();
    return "twice " + flags.get((int) flag);
  }

  private String change(int type, long flag, boolean keyed) {
    boolean raised = type == HistoryFormat.RAISE || type == HistoryFormat.RAISE_KEY;
    String verb = event(raised ? "raise " : "lower ");
    String name = flags.get((int) flag);
    if (keyed) {
      long key = varint();
      name +=
          "["
              + (key % 2 == 0 ? Long.toString(key / 2) : text(key / 2, HistoryFormat.MAX_KEY_BYTES))
              + "]";
    }
    if (raised) {
      trueFlags.add(name);
    } else {
      trueFlags.remove(name);
    }
    return verb + name;
  }

  private String skip() {
    long newTime = varint();
    long newPosition = varint();
    assertThat(newTime).isGreaterThanOrEqualTo(time);
    assertThat(newPosition).isGreaterThanOrEqualTo(position);
    time = newTime;
    position = newPosition;
    trueFlags.clear();
    return "skip";
  }

  private String restart() {
    trueFlags.clear();
    return event("restart");
  }

  private String mark(long argument) {
    wall += varint();
    if (argument % 4 == 2) {
      death = new Death(wall, wall + argument / 4);
    }
    return List.of("alive", "closed", "sealed").get((int) (argument % 4));
  }

  private String event(String word) {
    wall += varint();
    time++;
    position++;
    return word;
  }

  private long id() {
    long id = 0;
    for (int i = 0; i < HistoryFormat.ID_BYTES; i++) {
      id |= (in.get() & 0xffL) << (8 * i);
    }
    return id;
  }

  private String flagName() {
    long length = varint();
    String name = text(length, HistoryFormat.MAX_FLAG_BYTES);
    if (!HistoryFormat.isGaugeFlag(name)) {
      assertThat(length).isLessThanOrEqualTo(HistoryFormat.MAX_TEXT_BYTES);
    }
    return name;
  }

  private String text(long length) {
    return text(length, HistoryFormat.MAX_TEXT_BYTES);
  }

  private String text(long length, int limit) {
    if (length > limit) {
      throw new AssertionError("text of " + length + " bytes");
    }
    byte[] bytes = new byte[(int) length];
    in.get(bytes);
    return new String(bytes, UTF_8);
  }

  private long signed() {
    long zigzag = varint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  private long varint() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = in.get();
      value |= (next & 0x7fL) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }

  private static <T> T added(List<T> list, T value) {
    list.add(value);
    return value;
  }
}
