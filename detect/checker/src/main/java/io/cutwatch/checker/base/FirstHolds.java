package io.cutwatch.checker.base;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The first interval of each flag and key, in one history's part of a cut. That interval is the
 * earliest match of a process that comes later and has heard nothing.
 *
 * @param heardNothing the history has no receive in the cut
 * @param byFlag by the key, which is empty for a flag without keys. A flag that has had too many
 *     keys is here with none
 */
public record FirstHolds(boolean heardNothing, Map<FlagKind, Map<String, Hold>> byFlag) {
  /** Of one flag in one history. Keys that never repeat must not fill the bases. */
  public static final int MAX_KEYS = 16;

  /** Of a history that has nothing in the cut. */
  static final FirstHolds NONE = new FirstHolds(true, Map.of());

  /**
   * One interval.
   *
   * @param from the position of its rise
   * @param heardNothing no receive precedes the rise
   * @param end null if it outlasts the cut
   */
  public record Hold(
      long from, long startWall, @Nullable String note, boolean heardNothing, @Nullable End end) {
    Hold endedAt(End at) {
      return end == null ? new Hold(from, startWall, note, heardNothing, at) : this;
    }
  }

  /**
   * The event that ended an interval.
   *
   * @param wall the last moment at which the interval is known to have held
   * @param exited the event is a restart
   */
  public record End(long position, long wall, boolean exited) {}

  /** By key; null if the flag has had too many. */
  public @Nullable Map<String, Hold> of(String flag, boolean keyed) {
    Map<String, Hold> byKey = byFlag.get(new FlagKind(flag, keyed));
    return byKey == null ? Map.of() : byKey.isEmpty() ? null : byKey;
  }

  void write(Packing out) {
    out.flag(heardNothing).number(byFlag.size());
    byFlag.forEach(
        (flag, byKey) -> {
          out.text(flag.name()).flag(flag.keyed()).number(byKey.size());
          byKey.forEach((key, hold) -> write(out.text(key), hold));
        });
  }

  private static void write(Packing out, Hold hold) {
    out.number(hold.from).signed(hold.startWall).flag(hold.note != null);
    if (hold.note != null) {
      out.text(hold.note);
    }
    out.flag(hold.heardNothing).flag(hold.end != null);
    if (hold.end != null) {
      out.number(hold.end.position).signed(hold.end.wall).flag(hold.end.exited);
    }
  }

  static FirstHolds read(Unpacking in) {
    var first = new FirstHolds(in.flag(), new LinkedHashMap<>());
    for (int flags = in.count(); flags > 0; flags--) {
      Map<String, Hold> byKey = new TreeMap<>();
      first.byFlag.put(new FlagKind(in.text(), in.flag()), byKey);
      for (int keys = in.count(); keys > 0; keys--) {
        byKey.put(in.text(), readHold(in));
      }
    }
    return first;
  }

  private static Hold readHold(Unpacking in) {
    return new Hold(
        in.number(),
        in.signed(),
        in.flag() ? in.text() : null,
        in.flag(),
        in.flag() ? new End(in.number(), in.signed(), in.flag()) : null);
  }
}
