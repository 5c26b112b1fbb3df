package io.cutwatch.checker.match.gauges;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.derived.Sought;
import io.cutwatch.checker.index.Effort;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.FreeLists;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Prefetch;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;

/**
 * Finds, for a value track on one side of a comparison, those on the other that may have a sought
 * value. Tracks that agree on the variables which both sides have are in one <em>group</em>.
 *
 * <p>Where a few tracks face many, as a collector faces its feeds, each of the few has a tree. Its
 * leaves have, for each rival, the range of the values that this track has yet to rule out. So a
 * change on either side costs a visit to each of the few, and not to each of the many.
 *
 * <pre>
 * group:  hash, the left side, the right side
 * side:   count, capacity, the array of its tracks, the range of all their values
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
  private static final int SIDE_WORDS = RANGE + Ranges.WORDS;
  private static final int GROUP_WORDS = 1 + 2 * SIDE_WORDS;

  private static final int MAX_TREES = 16;
  private static final int LEAST_LEAVES = 16;

  private final Scratch scratch;
  private final Effort effort;
  private final ValueTracks tracks;
  private final Ranges ranges;
  private final HashIndex groups;
  private final FreeLists space;
  private final Visitor visitor;

  Rivals(Shard shard, ValueTracks tracks, Visitor visitor) {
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
        freeTree(member(sideFacing(track), place));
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
    freeTree(track);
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
      long tree = scratch.get(member(facing, place - 1) + TREE);
      long node = tree == NULL ? 0 : leaves + scratch.get(track + PLACE);
      while (node > 0 && ranges.widen(tree + Ranges.WORDS * node, least, most)) {
        node /= 2;
      }
    }
  }

  /** Has the visitor look at each rival that may have a sought value which is not ruled out. */
  void visit(long track, Sought sought) {
    long facing = sideFacing(track);
    long leaves = scratch.get(facing + CAPACITY);
    if (!ranges.hasAny(facing + RANGE, sought)) {
      return;
    }
    if (leaves >= LEAST_LEAVES && scratch.get(track + PLACE) < MAX_TREES) {
      descend(track, treeOf(track, leaves), 1, leaves, sought);
      return;
    }
    for (long place = 0; place < scratch.get(facing + COUNT); place++) {
      effort.spend(1);
      visitor.visit(track, member(facing, place), sought, false);
    }
  }

  private long treeOf(long track, long leaves) {
    if (scratch.get(track + TREE) == NULL) {
      long tree = space.allocate(2 * leaves * Ranges.WORDS);
      for (long node = 1; node < 2 * leaves; node++) {
        ranges.widen(tree + Ranges.WORDS * node, Long.MIN_VALUE, Long.MAX_VALUE);
      }
      scratch.set(track + TREE, tree);
    }
    return scratch.get(track + TREE);
  }

  private void freeTree(long track) {
    if (scratch.get(track + TREE) != NULL) {
      space.free(
          scratch.get(track + TREE), 2 * scratch.get(sideFacing(track) + CAPACITY) * Ranges.WORDS);
      scratch.set(track + TREE, NULL);
    }
  }

  private void descend(long track, long tree, long node, long leaves, Sought sought) {
    long range = tree + Ranges.WORDS * node;
    if (!ranges.hasAny(range, sought)) {
      return;
    }
    effort.spend(1);
    if (node >= leaves) {
      visitLeaf(track, range, node - leaves, sought);
      return;
    }
    ranges.clear(range);
    for (long child = 2 * node; child <= 2 * node + 1; child++) {
      descend(track, tree, child, leaves, sought);
      ranges.include(range, tree + Ranges.WORDS * child);
    }
  }

  private void visitLeaf(long track, long range, long place, Sought sought) {
    if (place >= scratch.get(sideFacing(track) + COUNT)) {
      ranges.clear(range);
      return;
    }
    long rival = member(sideFacing(track), place);
    long passed = visitor.visit(track, rival, sought, true);
    ranges.clear(range);
    tracks.include(rival, Math.max(passed, tracks.first(rival)), tracks.count(rival), range);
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
