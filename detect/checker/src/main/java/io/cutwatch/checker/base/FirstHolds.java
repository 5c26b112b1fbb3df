package io.cutwatch.checker.base;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The first interval of each flag without keys, in one history's part of a cut. That interval is
 * the earliest match of a process that comes later and has heard nothing.
 *
 * @param heardNothing the history has no receive in the cut
 * @param byFlag by the flag's name
 */
public record FirstHolds(boolean heardNothing, Map<String, Hold> byFlag) {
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

  void write(Packing out) {
    out.flag(heardNothing).number(byFlag.size());
    byFlag.forEach((flag, hold) -> write(out.text(flag), hold));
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
    var first = new FirstHolds(in.flag(), new TreeMap<>());
    for (int left = in.count(); left > 0; left--) {
      first.byFlag.put(
          in.text(),
          new Hold(
              in.number(),
              in.signed(),
              in.flag() ? in.text() : null,
              in.flag(),
              in.flag() ? new End(in.number(), in.signed(), in.flag()) : null));
    }
    return first;
  }
}
