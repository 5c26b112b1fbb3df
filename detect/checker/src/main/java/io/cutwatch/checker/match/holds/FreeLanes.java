package io.cutwatch.checker.match.holds;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.function.IntPredicate;

/**
 * Finds a free lane for a process's hold of a key. Past the first few, a search goes on where the
 * last one stopped, and starts over once half of the lanes behind it were free. So a hold tries few
 * lanes on average, and there are about twice as many as were ever open, at most.
 */
final class FreeLanes {
  private static final int FEW_LANES = 4;

  private static final int CROWD = 0;
  private static final int TIMELINE = 1;
  private static final int TRIED = 2;
  private static final int FOUND = 3;
  private static final int WORDS = 4;

  private final Scratch scratch;
  private final HashIndex searches;

  FreeLanes(Scratch scratch) {
    this.scratch = scratch;
    searches = new HashIndex(scratch);
  }

  int find(long crowd, int timeline, IntPredicate isTaken) {
    for (int lane = 0; lane < FEW_LANES; lane++) {
      if (!isTaken.test(lane)) {
        return lane;
      }
    }
    long search = searchOf(crowd, timeline);
    int tried = (int) scratch.get(search + TRIED);
    long found = scratch.get(search + FOUND);
    if (2 * found >= tried) {
      tried = 0;
      found = 0;
    }
    while (isTaken.test(FEW_LANES + tried)) {
      tried++;
    }
    scratch.set(search + TRIED, tried + 1L);
    scratch.set(search + FOUND, found + 1);
    return FEW_LANES + tried;
  }

  private long searchOf(long crowd, int timeline) {
    long hash = Hashes.mix(Hashes.mix(crowd) + timeline);
    long search =
        searches.find(
            hash,
            each -> scratch.get(each + CROWD) == crowd && scratch.get(each + TIMELINE) == timeline);
    if (search == NULL) {
      search = scratch.allocate(Arena.INSTANCES, WORDS);
      scratch.set(search + CROWD, crowd);
      scratch.set(search + TIMELINE, timeline);
      searches.add(hash, search);
    }
    return search;
  }

  void save(Saver out) {
    searches.save(out);
  }

  void load(Loader in) {
    searches.load(in);
  }
}
