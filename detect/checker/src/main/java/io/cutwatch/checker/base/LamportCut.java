package io.cutwatch.checker.base;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The cut of a {@link Needs.TimeCut}. A message is sent at an earlier Lamport time than it is
 * received, so this cut is consistent, and finding it reads no history.
 */
final class LamportCut implements Cut {
  private final Base parent;
  private final Map<Long, Long> bytes = new HashMap<>();
  private final Map<Long, Long> times = new HashMap<>();
  private final Set<Long> ended = new HashSet<>();

  private LamportCut(Base parent) {
    this.parent = parent;
  }

  /**
   * Null unless every checker offers such a cut, and the store has all that they have read.
   *
   * @param spare for a history, the latest time that may be in the cut
   */
  static @Nullable LamportCut offeredBy(
      List<Needs> needs, Base parent, Map<Long, Long> confirmed, LongUnaryOperator spare) {
    var cut = new LamportCut(parent);
    long time = Long.MAX_VALUE;
    Forgotten forgotten = parent.forgotten();
    for (Needs checker : needs) {
      Needs.TimeCut offer = checker.timeCut();
      if (offer == null
          || !offer.nearlyLargest()
          || offer.readBytes().entrySet().stream()
              .filter(read -> !forgotten.has(read.getKey()))
              .anyMatch(read -> read.getValue() > confirmed.getOrDefault(read.getKey(), 0L))) {
        return null;
      }
      time = Math.min(time, offer.time());
      cut.ended.addAll(checker.ended());
      offer
          .readBytes()
          .forEach((id, read) -> cut.bytes.merge(id, parent.length(id, read), Math::max));
    }
    cut.bytes.keySet().removeIf(forgotten::has);
    for (long history : cut.bytes.keySet()) {
      cut.times.put(history, Math.min(time, spare.applyAsLong(history)));
    }
    return needs.isEmpty() ? null : cut;
  }

  @Override
  public long bytes(long history) {
    return bytes.getOrDefault(history, parent.length(history, 0));
  }

  @Override
  public long lastTime(long history) {
    return times.getOrDefault(history, 0L);
  }

  @Override
  public boolean advances() {
    return times.entrySet().stream()
        .anyMatch(at -> at.getValue() > parent.cutoff(at.getKey()).time());
  }

  @Override
  public Set<Long> silent() {
    return ended;
  }
}
