package io.cutwatch.checker.match.variables;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.FreeLists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * Pending instances, each due once some process has been seen alive at some wall time. Each process
 * has a skew heap in scratch, so one that has died holds up no other's.
 */
final class Alarms {
  private static final int WALL = 0;
  private static final int INSTANCE = 1;
  private static final int LEFT = 2;
  private static final int RIGHT = 3;
  private static final int WORDS = 4;

  private final RunIndex run;
  private final Scratch scratch;
  private final FreeLists nodes;

  /** By timeline. */
  private final Map<Integer, Long> roots = new TreeMap<>();

  Alarms(Shard shard) {
    run = shard.run();
    scratch = shard.scratch();
    nodes = new FreeLists(scratch, Arena.INSTANCES);
  }

  void set(long pendingInstance, Timeline process, long wallMicros) {
    long node = nodes.allocate(WORDS);
    scratch.set(node + WALL, wallMicros);
    scratch.set(node + INSTANCE, pendingInstance);
    scratch.set(node + LEFT, NULL);
    scratch.set(node + RIGHT, NULL);
    roots.merge(process.number(), node, this::merge);
  }

  /** Hands over, and forgets, those that are due. */
  void ring(LongConsumer due) {
    roots.replaceAll((number, root) -> ring(root, run.numbered(number).lastAliveWall(), due));
    roots.values().removeIf(root -> root == NULL);
  }

  private long ring(long heap, long aliveMicros, LongConsumer due) {
    long root = heap;
    while (root != NULL && scratch.get(root + WALL) <= aliveMicros) {
      due.accept(scratch.get(root + INSTANCE));
      long rest = merge(scratch.get(root + LEFT), scratch.get(root + RIGHT));
      nodes.free(root, WORDS);
      root = rest;
    }
    return root;
  }

  private long merge(long one, long other) {
    long root = earlier(one, other);
    long rest = root == one ? other : one;
    for (long node = root; rest != NULL; ) {
      long right = scratch.get(node + RIGHT);
      long next = earlier(right, rest);
      rest = next == right ? rest : right;
      scratch.set(node + RIGHT, scratch.get(node + LEFT));
      scratch.set(node + LEFT, next);
      node = next;
    }
    return root;
  }

  private long earlier(long one, long other) {
    if (one == NULL || other == NULL) {
      return one == NULL ? other : one;
    }
    return scratch.get(one + WALL) <= scratch.get(other + WALL) ? one : other;
  }

  void save(Saver out) {
    nodes.save(out.put(roots.size()));
    roots.forEach((number, root) -> out.put(number).put(root));
  }

  void load(Loader in) {
    int count = in.nextInt();
    nodes.load(in);
    for (int left = count; left > 0; left--) {
      roots.put(in.nextInt(), in.nextLong());
    }
  }
}
