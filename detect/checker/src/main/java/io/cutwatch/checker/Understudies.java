package io.cutwatch.checker;

import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Pager;
import io.cutwatch.checker.scratch.Saver;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Copies of members that are checked alone, for the sake of their near misses. A pool compares each
 * holder only with the last one, whom the watch may not be about.
 */
final class Understudies {
  private static final int MOST = 4;

  /** A question that ran out of time is mostly asked again. */
  private static final long KEPT_NANOS = 60_000_000_000L;

  private final Map<SharedWatch, SharedWatch> copies = new LinkedHashMap<>();
  private long nowNanos;
  private long askedNanos;

  SharedWatch of(SharedWatch watch) {
    askedNanos = nowNanos;
    if (copies.size() >= MOST && !copies.containsKey(watch)) {
      copies.entrySet().stream()
          .filter(each -> each.getValue().isLevel())
          .map(Map.Entry::getKey)
          .findFirst()
          .ifPresent(this::dismiss);
    }
    return copies.computeIfAbsent(
        watch,
        any ->
            new SharedWatch(
                watch.id,
                watch.assignment,
                watch.tasks,
                Pager::newScratch,
                watch.base(),
                Findings.IGNORED));
  }

  void expire(long nanos) {
    nowNanos = nanos;
    if (!copies.isEmpty() && nowNanos - askedNanos > KEPT_NANOS) {
      dismissAll();
    }
  }

  void dismiss(SharedWatch watch) {
    SharedWatch copy = copies.remove(watch);
    if (copy != null) {
      copy.close();
    }
  }

  void dismissAll() {
    List.copyOf(copies.keySet()).forEach(this::dismiss);
  }

  /** Only where their pages are, so that a restored checker can free those. */
  void save(Saver out, List<ShardTask> shards) {
    out.put(copies.values().stream().mapToInt(copy -> copy.shares.size()).sum());
    for (SharedWatch copy : copies.values()) {
      for (int i = 0; i < copy.shares.size(); i++) {
        out.put(shards.indexOf(copy.tasks.get(i))).put(copy.shares.get(i).scratch().number());
      }
    }
  }

  static void discardSaved(Loader in, List<ShardTask> shards) {
    for (int left = in.nextInt(); left > 0; left--) {
      shards.get(in.nextInt()).pager.scratch(in.nextLong()).close();
    }
  }
}
