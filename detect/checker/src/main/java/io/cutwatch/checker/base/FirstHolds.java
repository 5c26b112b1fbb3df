package io.cutwatch.checker.base;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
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

  /** The same in little heap. Each open base has these for every process that its run has had. */
  FirstHolds packed() {
    Map<FlagKind, Map<String, Hold>> packed = new HashMap<>(byFlag);
    packed.replaceAll((flag, byKey) -> PackedHolds.of(byKey));
    return new FirstHolds(heardNothing, Map.copyOf(packed));
  }

  void write(Packing out) {
    out.flag(heardNothing).number(byFlag.size());
    Map<FlagKind, Map<String, Hold>> sorted =
        new TreeMap<>(Comparator.comparing(FlagKind::name).thenComparing(FlagKind::keyed));
    sorted.putAll(byFlag);
    sorted.forEach(
        (flag, byKey) -> PackedHolds.of(byKey).write(out.text(flag.name()).flag(flag.keyed())));
  }

  /** {@code shared} gives the one object for all equal flags. */
  static FirstHolds read(Unpacking in, UnaryOperator<FlagKind> shared) {
    boolean heardNothing = in.flag();
    Map<FlagKind, Map<String, Hold>> byFlag = new HashMap<>();
    for (int flags = in.count(); flags > 0; flags--) {
      byFlag.put(shared.apply(new FlagKind(in.text(), in.flag())), PackedHolds.read(in));
    }
    return new FirstHolds(heardNothing, Map.copyOf(byFlag));
  }
}
