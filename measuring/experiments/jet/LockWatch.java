package io.cutwatch.benchmarks.checker;

import io.cutwatch.benchmarks.checker.LockChanges.Change;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.IntBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;

/**
 * The state of {@code lock[$k]@$a AND lock[$k]@$b} for some of the keys. Changes must come in a
 * causal order, so the first match of an instance is its earliest.
 */
final class LockWatch implements Serializable {
  private static final long serialVersionUID = 1;

  static final int WORDS_BEFORE_CLOCK = 4;

  private static final int OPEN = Integer.MAX_VALUE;
  private static final int RISES_BETWEEN_SWEEPS = 4096;

  // A key's intervals are three numbers each.
  private static final int HOLDER = 0;
  private static final int NUMBER = 1;
  private static final int END = 2;
  private static final int WIDTH = 3;
  private static final int[] NONE = {};

  record Match(int key, int first, int firstInterval, int second, int secondInterval)
      implements Serializable {}

  private record Instance(int key, int lesser, int greater) implements Serializable {}

  private final HashMap<Integer, int[]> intervals = new HashMap<>();
  private final HashSet<Instance> detected = new HashSet<>();
  private final int[][] latestClocks;

  /** For each holder, how many of its changes all holders have heard of. */
  private final int[] heardByAll;

  private int rises;

  LockWatch(int holders) {
    latestClocks = new int[holders][holders];
    heardByAll = new int[holders];
  }

  static void encode(Change change, IntBuffer batch) {
    batch.put(Math.toIntExact(change.key())).put(change.holder()).put(change.count());
    batch.put(change.clock() == null ? 0 : change.interval());
    if (change.clock() != null) {
      batch.put(change.clock());
    }
  }

  static IntBuffer words(byte[] batch) {
    return ByteBuffer.wrap(batch).order(ByteOrder.LITTLE_ENDIAN).asIntBuffer();
  }

  List<Match> take(byte[] batch) {
    List<Match> matches = new ArrayList<>();
    for (IntBuffer words = words(batch); words.hasRemaining(); ) {
      int key = words.get();
      int holder = words.get();
      int count = words.get();
      int interval = words.get();
      if (interval == 0) {
        fall(intervals.get(key), holder, count);
      } else {
        words.get(latestClocks[holder]);
        rise(key, holder, interval, matches);
      }
    }
    return matches;
  }

  private static void fall(int[] held, int holder, int count) {
    int at = held.length - WIDTH;
    while (held[at + HOLDER] != holder) {
      at -= WIDTH;
    }
    held[at + END] = count;
  }

  private void rise(int key, int holder, int interval, List<Match> matches) {
    int[] held = intervals.getOrDefault(key, NONE);
    int kept = 0;
    for (int at = 0; at < held.length; at += WIDTH) {
      int other = held[at + HOLDER];
      if (held[at + END] > latestClocks[holder][other]
          && detected.add(new Instance(key, Math.min(holder, other), Math.max(holder, other)))) {
        matches.add(new Match(key, other, held[at + NUMBER], holder, interval));
      }
      if (mayStillMatch(held, at)) {
        System.arraycopy(held, at, held, kept, WIDTH);
        kept += WIDTH;
      }
    }
    if (held.length != kept + WIDTH) {
      held = Arrays.copyOf(held, kept + WIDTH);
      intervals.put(key, held);
    }
    held[kept + HOLDER] = holder;
    held[kept + NUMBER] = interval;
    held[kept + END] = OPEN;
    if (++rises % RISES_BETWEEN_SWEEPS == 0) {
      sweep();
    }
  }

  private boolean mayStillMatch(int[] held, int at) {
    return held[at + END] > heardByAll[held[at + HOLDER]];
  }

  private void sweep() {
    Arrays.fill(heardByAll, OPEN);
    for (int[] clock : latestClocks) {
      Arrays.setAll(heardByAll, holder -> Math.min(heardByAll[holder], clock[holder]));
    }
    intervals.values().removeIf(this::isSpent);
  }

  private boolean isSpent(int[] held) {
    for (int at = 0; at < held.length; at += WIDTH) {
      if (mayStillMatch(held, at)) {
        return false;
      }
    }
    return true;
  }
}
