package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.NULL;

import io.cutwatch.checker.scratch.Scratch.Arena;
import org.agrona.collections.Long2LongHashMap;

/** Allocates records that are freed one by one, and uses each again for another of its size. */
public final class FreeLists {
  private final Scratch scratch;
  private final Arena arena;

  /** By size, the record that was freed last. Its first word leads to the one before. */
  private final Long2LongHashMap freed = new Long2LongHashMap(NULL);

  public FreeLists(Scratch scratch, Arena arena) {
    this.scratch = scratch;
    this.arena = arena;
  }

  /** A record that was used before keeps all its words but the first. */
  public long allocate(long words) {
    long record = freed.remove(words);
    if (record == NULL) {
      return scratch.allocate(arena, words);
    }
    if (scratch.get(record) != NULL) {
      freed.put(words, scratch.get(record));
    }
    return record;
  }

  public void free(long record, long words) {
    scratch.set(record, freed.put(words, record));
  }

  public void save(Saver out) {
    out.put(freed.size());
    freed.forEachLong((words, record) -> out.put(words).put(record));
  }

  public void load(Loader in) {
    for (int left = in.nextInt(); left > 0; left--) {
      freed.put(in.nextLong(), in.nextLong());
    }
  }
}
