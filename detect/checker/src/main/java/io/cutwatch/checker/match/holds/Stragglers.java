package io.cutwatch.checker.match.holds;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Hashes;
import io.cutwatch.checker.scratch.HashIndex;
import io.cutwatch.checker.scratch.Lists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;
import io.cutwatch.checker.scratch.Scratch.Arena;

/** Copies of the {@link EndedHolds} that have outlived later ones, by number. */
final class Stragglers {
  /** After the hold's own words. A free place has none, and its first word leads to the next. */
  private static final int NUMBER = EndedHolds.WORDS;

  private final Scratch scratch;
  private final Lists lists;
  private final HashIndex byNumber;
  private long list;
  private long firstFree;

  Stragglers(Scratch scratch) {
    this.scratch = scratch;
    lists = new Lists(scratch, Arena.GROUPS, NUMBER + 1);
    byNumber = new HashIndex(scratch);
  }

  void add(long number, long hold) {
    long copy = firstFree;
    if (copy == NULL) {
      list = list == NULL ? lists.create() : list;
      copy = lists.append(list, NULL);
    }
    firstFree = scratch.get(copy);
    for (int word = 0; word < NUMBER; word++) {
      scratch.set(copy + word, scratch.get(hold + word));
    }
    scratch.set(copy + NUMBER, number);
    byNumber.add(Hashes.mix(number), copy);
  }

  /** Its address, or NULL. */
  long find(long number) {
    return byNumber.find(Hashes.mix(number), copy -> scratch.get(copy + NUMBER) == number);
  }

  void remove(long number) {
    long copy = find(number);
    byNumber.remove(Hashes.mix(number), copy);
    scratch.set(copy + NUMBER, EndedHolds.NONE);
    scratch.set(copy, firstFree);
    firstFree = copy;
  }

  long places() {
    return list == NULL ? 0 : lists.size(list);
  }

  /** {@link EndedHolds#NONE} if the place is free. */
  long numberAt(long place) {
    return lists.get(list, place, NUMBER);
  }

  void save(Saver out) {
    byNumber.save(out.put(list).put(firstFree));
  }

  void load(Loader in) {
    list = in.nextLong();
    firstFree = in.nextLong();
    byNumber.load(in);
  }
}
