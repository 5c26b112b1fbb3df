package io.cutwatch.checker.match.cycles;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.index.Key;
import io.cutwatch.checker.index.PackedPoint;
import io.cutwatch.checker.index.RunIndex;
import io.cutwatch.checker.index.Timeline;
import io.cutwatch.checker.match.elimination.Shard;
import io.cutwatch.checker.scratch.FreeLists;
import io.cutwatch.checker.scratch.Loader;
import io.cutwatch.checker.scratch.Saver;
import io.cutwatch.checker.scratch.Scratch;

/** The records of a watch's arcs in scratch. An arc is known by its address. */
final class Arcs {
  // Its neighbours among the arcs of its process.
  static final int EARLIER = 0;
  static final int LATER = 1;

  /** A {@link PackedPoint}. */
  private static final int START = 2;

  private static final int WALL = 3;

  /** Under ONCE the position of its start, and otherwise its number or 0. */
  static final int ORDINAL = 4;

  // For a graph. Each of the two pairs is indexed by a direction.
  static final int ENDS = 5;
  static final int NEXT_AT_END = 7;

  /** The words that every arc has. Any others follow, and then its key. */
  static final int COMMON_WORDS = 9;

  private final RunIndex run;
  private final Scratch scratch;
  private final FreeLists memory;
  private final int keyAt;

  Arcs(Shard shard, int words) {
    run = shard.run();
    scratch = shard.scratch();
    memory = new FreeLists(scratch, Scratch.Arena.TRACKS);
    keyAt = words;
  }

  /** It is in no graph. The key must have parts, and so be no number. */
  long create(int timeline, long time, long wall, long ordinal, Key key) {
    long arc = memory.allocate(keyAt + key.wordCount());
    set(arc, START, PackedPoint.of(timeline, time));
    set(arc, WALL, wall);
    set(arc, ORDINAL, ordinal);
    set(arc, ENDS, NULL);
    for (int i = 0; i < key.wordCount(); i++) {
      set(arc, keyAt + i, key.word(i));
    }
    return arc;
  }

  void free(long arc) {
    memory.free(arc, keyAt + Key.wordCount(get(arc, keyAt)));
  }

  long get(long arc, int word) {
    return scratch.get(arc + word);
  }

  void set(long arc, int word, long value) {
    scratch.set(arc + word, value);
  }

  int timeline(long arc) {
    return PackedPoint.timeline(get(arc, START));
  }

  Timeline process(long arc) {
    return run.numbered(timeline(arc));
  }

  long time(long arc) {
    return PackedPoint.time(get(arc, START));
  }

  long wall(long arc) {
    return get(arc, WALL);
  }

  Rank rank(long arc) {
    return new Rank(wall(arc), time(arc), process(arc));
  }

  boolean precedes(long arc, long other) {
    return wall(arc) == wall(other)
        ? rank(arc).compareTo(rank(other)) < 0
        : wall(arc) < wall(other);
  }

  Key key(long arc) {
    long[] words = new long[Key.wordCount(get(arc, keyAt))];
    for (int i = 0; i < words.length; i++) {
      words[i] = get(arc, keyAt + i);
    }
    return Key.ofWords(words);
  }

  boolean hasKey(long arc, Key key) {
    int same = 0;
    while (same < key.wordCount() && get(arc, keyAt + same) == key.word(same)) {
      same++;
    }
    return same == key.wordCount();
  }

  void save(Saver out) {
    memory.save(out);
  }

  void load(Loader in) {
    memory.load(in);
  }
}
