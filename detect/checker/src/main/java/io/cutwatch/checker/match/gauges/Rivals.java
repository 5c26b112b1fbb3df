package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.derived.Sought;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.match.keys.Barrier;
import io.cutwatch.checker.match.keys.Newcomer;
import io.cutwatch.checker.scratch.FreeLists;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import java.util.function.LongUnaryOperator;

/**
 * Finds, for a value track on one side of a comparison, those on the other that may have a sought
 * value. Tracks that agree on the variables which both sides have are in one <em>group</em>.
 *
 * <p>Where a few tracks face many, as a collector faces its feeds, each of the few has a tree. Its
 * leaves have, for each rival, the range of the values that this track has yet to rule out. So a
 * change on either side costs a visit to each of the few, and not to each of the many.
 *
 * <p>Where many face many, they share one such tree. It leaves out the values that are behind a
 * {@link Barrier}, and serves each newcomer that passes that.
 *
 * <pre>
 * group:  hash, the left side, the right side
 * side:   count, capacity, the array of its tracks, the range of all their values, the tree
 *         that their rivals share, its barrier
 * </pre>
 */
final class Rivals {
  /** Looks at one rival. */
  interface Visitor {
    /**
     * Returns a count of its first entries that this track need never see again.
     *
     * @param remembered a higher count is worth some work
     */
    long visit(long track, long rival, Sought sought, boolean remembered);

    /** Adds the rival's first entries to the barrier, if it can all sought ones. Says how many. */
    long setAside(long rival, Sought sought, Barrier barrier);
  }

  // The words of a track.
  private static final int GROUP = ValueTracks.PAIRING;
  private static final int PLACE = GROUP + 1;
  private static final int TREE = GROUP + 2;
  static final int TRACK_END = GROUP + 3;

  private static final int COUNT = 0;
  private static final int CAPACITY = 1;
  private static final int ARRAY = 2;
  private static final int RANGE = 3;
  private static final int SHARED_TREE = RANGE + Ranges.WORDS;
  private static final int BARRIER = SHARED_TREE + 1;
  private static final int SIDE_WORDS = BARRIER + Barrier.WORDS;
  private static final int GROUP_WORDS = 1 + 2 * SIDE_WORDS;

  private static final int MAX_TREES = 16;
  private static final int LEAST_LEAVES = 16;

  /** In place of a count of entries to leave out: the leaf stays as it is. */
  private static final long UNCHANGED = -1;

  private final Scratch scratch;
  private final Effort effort;
  private final ValueTracks tracks;
  private final Ranges ranges;
  private final HashIndex groups;
  private final FreeLists space;
  private final Visitor visitor;
  private final Barrier barrier;
  private final int crowd;

  Rivals(Shard shard, ValueTracks tracks, Newcomer newcomer, Visitor visitor) {
    crowd = shard.run().thresholds().shortcuts().crowd();
    barrier = new Barrier(newcomer, crowd);
    this.tracks = tracks;
    this.visitor = visitor;
    scratch = shard.scratch();
    effort = shard.effort();
    ranges = new Ranges(scratch);
    groups = new HashIndex(scratch);
    space = new FreeLists(scratch, Scratch.Arena.GROUPS);
  }

  /** Groups whose hashes collide become one, which only costs visits. */
  void add(long track, long groupHash) {
    long group = groups.find(groupHash, any -> true);
    scratch.set(track + GROUP, group == NULL ? createGroup(groupHash) : group);
    long side = sideOf(track);
    long count = scratch.get(side + COUNT);
    if (count == scratch.get(side + CAPACITY)) {
      for (int place = 0; place < treesOn(sideFacing(track)); place++) {
        freeTree(member(sideFacing(track), place) + TREE, side);
      }
      grow(side, count);
    }
    scratch.set(side + COUNT, count + 1);
    put(track, count);
  }

  private long createGroup(long hash) {
    long group = space.allocate(GROUP_WORDS);
    scratch.set(group, hash);
    for (long side = group + 1; side < group + GROUP_WORDS; side += SIDE_WORDS) {
      scratch.set(side + CAPACITY, 1);
      scratch.set(side + ARRAY, space.allocate(1));
      ranges.clear(side + RANGE);
    }
    groups.add(hash, group);
    return group;
  }

  private void grow(long side, long count) {
    long array = space.allocate(2 * count);
    for (long place = 0; place < count; place++) {
      scratch.set(array + place, member(side, place));
    }
    freeArray(side);
    scratch.set(side + ARRAY, array);
    scratch.set(side + CAPACITY, 2 * count);
  }

  private void freeArray(long side) {
    freeTree(side + SHARED_TREE, side);
    space.free(scratch.get(side + ARRAY), scratch.get(side + CAPACITY));
  }

  private void put(long track, long place) {
    scratch.set(scratch.get(sideOf(track) + ARRAY) + place, track);
    scratch.set(track + PLACE, place);
  }

  void remove(long track) {
    long group = scratch.get(track + GROUP);
    long side = sideOf(track);
    long left = scratch.get(side + COUNT) - 1;
    long moved = member(side, left);
    freeTree(track + TREE, sideFacing(track));
    put(moved, scratch.get(track + PLACE));
    widenLeaves(moved, Long.MIN_VALUE, Long.MAX_VALUE);
    scratch.set(side + COUNT, left);
    if (left == 0 && scratch.get(sideFacing(track) + COUNT) == 0) {
      freeArray(side);
      freeArray(sideFacing(track));
      groups.remove(scratch.get(group), group);
      space.free(group, GROUP_WORDS);
    }
  }

  private long sideOf(long track) {
    return scratch.get(track + GROUP) + 1 + (long) SIDE_WORDS * tracks.slot(track);
  }

  private long sideFacing(long track) {
    return scratch.get(track + GROUP) + 1 + SIDE_WORDS * (1L - tracks.slot(track));
  }

  private long member(long side, long place) {
    return scratch.get(scratch.get(side + ARRAY) + place);
  }

  private long treesOn(long side) {
    return Math.min(MAX_TREES, scratch.get(side + COUNT));
  }

  /** The track has a new value, which lies in this range. */
  void widen(long track, long least, long most) {
    ranges.widen(sideOf(track) + RANGE, least, most);
    widenLeaves(track, least, most);
  }

  private void widenLeaves(long track, long least, long most) {
    long leaves = scratch.get(sideOf(track) + CAPACITY);
    long facing = sideFacing(track);
    for (long place = leaves < LEAST_LEAVES ? 0 : treesOn(facing); place > 0; place--) {
      widenLeaf(member(facing, place - 1) + TREE, track, least, most);
    }
    widenLeaf(sideOf(track) + SHARED_TREE, track, least, most);
  }

  private void widenLeaf(long link, long track, long least, long most) {
    long tree = scratch.get(link);
    long node =
        tree == NULL ? 0 : scratch.get(sideOf(track) + CAPACITY) + scratch.get(track + PLACE);
    while (node > 0 && ranges.widen(tree + Ranges.WORDS * node, least, most)) {
      node /= 2;
    }
  }

  /** Has the visitor look at each rival that may have a sought value which is not ruled out. */
  void visit(long track, Sought sought) {
    long facing = sideFacing(track);
    if (!ranges.hasAny(facing + RANGE, sought)) {
      return;
    }
    if (Math.min(scratch.get(facing + COUNT), scratch.get(sideOf(track) + COUNT)) <= 2L * crowd) {
      visitAlone(track, sought);
      return;
    }
    long shared = facing + SHARED_TREE;
    barrier.read(scratch, facing + BARRIER);
    boolean passed = barrier.isPassed();
    long visited = scratch.get(facing + COUNT);
    if (passed) {
      LongUnaryOperator look =
          rival -> {
            visitor.visit(track, rival, sought, false);
            return UNCHANGED;
          };
      visited = descend(treeAt(shared, facing), 1, facing, sought, look);
    } else {
      visitAlone(track, sought);
    }
    if (barrier.isWorthMoving(visited)) {
      if (!passed) {
        barrier.clear();
        freeTree(shared, facing);
      }
      descend(treeAt(shared, facing), 1, facing, sought, r -> visitor.setAside(r, sought, barrier));
      barrier.move();
    }
    barrier.write(scratch, facing + BARRIER);
  }

  private void visitAlone(long track, Sought sought) {
    long facing = sideFacing(track);
    if (scratch.get(facing + CAPACITY) >= LEAST_LEAVES && scratch.get(track + PLACE) < MAX_TREES) {
      long tree = treeAt(track + TREE, facing);
      descend(tree, 1, facing, sought, rival -> visitor.visit(track, rival, sought, true));
      return;
    }
    for (long place = 0; place < scratch.get(facing + COUNT); place++) {
      effort.spend(1);
      visitor.visit(track, member(facing, place), sought, false);
    }
  }

  /** The tree that this word leads to, whose leaves are the side's tracks. */
  private long treeAt(long link, long side) {
    if (scratch.get(link) == NULL) {
      long nodes = 2 * scratch.get(side + CAPACITY);
      long tree = space.allocate(nodes * Ranges.WORDS);
      for (long node = 1; node < nodes; node++) {
        ranges.widen(tree + Ranges.WORDS * node, Long.MIN_VALUE, Long.MAX_VALUE);
      }
      scratch.set(link, tree);
    }
    return scratch.get(link);
  }

  private void freeTree(long link, long side) {
    if (scratch.get(link) != NULL) {
      space.free(scratch.get(link), 2 * scratch.get(side + CAPACITY) * Ranges.WORDS);
      scratch.set(link, NULL);
    }
  }

  /**
   * Returns how many rivals it has come to.
   *
   * @param leftOut says for each how many of its first entries its leaf is to leave out
   */
  private long descend(long tree, long node, long side, Sought sought, LongUnaryOperator leftOut) {
    long range = tree + Ranges.WORDS * node;
    if (!ranges.hasAny(range, sought)) {
      return 0;
    }
    effort.spend(1);
    long place = node - scratch.get(side + CAPACITY);
    if (place >= 0 && place < scratch.get(side + COUNT)) {
      long rival = member(side, place);
      long passed = leftOut.applyAsLong(rival);
      if (passed != UNCHANGED) {
        ranges.clear(range);
        tracks.include(rival, Math.max(passed, tracks.first(rival)), tracks.count(rival), range);
      }
      return 1;
    }
    long visited = 0;
    ranges.clear(range);
    for (long child = 2 * node; place < 0 && child <= 2 * node + 1; child++) {
      visited += descend(tree, child, side, sought, leftOut);
      ranges.include(range, tree + Ranges.WORDS * child);
    }
    return visited;
  }

  /** Goes on from some tracks of one side to the first rival of each. */
  void prefetch(Prefetch some, int side) {
    some.follow(GROUP);
    some.load(GROUP_WORDS);
    some.follow(1 + SIDE_WORDS * (1 - side) + ARRAY);
    some.follow(0);
  }

  void save(Saver out) {
    groups.save(out);
    space.save(out);
  }

  void load(Loader in) {
    groups.load(in);
    space.load(in);
  }
}
