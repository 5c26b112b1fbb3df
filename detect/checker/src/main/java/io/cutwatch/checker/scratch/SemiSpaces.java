package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.NULL;
import static io.cutwatch.checker.scratch.Scratch.PAGE_WORDS;

import io.cutwatch.checker.scratch.Scratch.Arena;
import java.util.Arrays;
import java.util.stream.Stream;
import org.agrona.collections.LongArrayList;

/**
 * The two halves of a copying collector, in one scratch. Records are allocated in the <em>new</em>
 * space. A {@link #flip} makes that the <em>old</em> one, which is freed whole once its user has
 * copied what is still alive. No address is used twice, and those of one arena only rise.
 */
@SuppressWarnings("EnumOrdinal") // An array beats a map here, and a snapshot has a version.
public final class SemiSpaces implements Allocator {
  /** The pages of one arena in one space. Each extent doubles them, so there are few. */
  private static final class Extents {
    /** For each extent its first address, and the one after its last record. */
    final LongArrayList bounds = new LongArrayList();

    long next;
    long end;
    long pages;

    void close() {
      if (next != NULL) {
        bounds.addLong(next);
      }
      next = NULL;
      end = NULL;
    }

    void save(Saver out) {
      out.put(bounds.toLongArray(), bounds.size()).put(next).put(end).put(pages);
    }

    void load(Loader in) {
      Arrays.stream(in.nextLongs()).forEach(bounds::addLong);
      next = in.nextLong();
      end = in.nextLong();
      pages = in.nextLong();
    }
  }

  private final Scratch scratch;
  private Extents[] young = emptySpace();
  private Extents[] old = emptySpace();
  private long words;

  public SemiSpaces(Scratch scratch) {
    this.scratch = scratch;
  }

  private static Extents[] emptySpace() {
    return Arrays.stream(Arena.values()).map(arena -> new Extents()).toArray(Extents[]::new);
  }

  /** The record follows the arena's last one with no gap, unless it starts an extent. */
  @Override
  public long allocate(Arena arena, long size) {
    Extents own = young[arena.ordinal()];
    if (own.end - own.next < size) {
      long pages = Math.max(own.pages, (size + PAGE_WORDS - 1) / PAGE_WORDS);
      own.close();
      own.next = scratch.newPages(pages);
      own.end = own.next + pages * PAGE_WORDS;
      own.pages += pages;
      own.bounds.addLong(own.next);
    }
    words += size;
    own.next += size;
    return own.next - size;
  }

  /** How many words have been allocated in the new space. */
  public long words() {
    return words;
  }

  /** Call it only while the old space is empty. */
  public void flip() {
    old = young;
    young = emptySpace();
    words = 0;
    Arrays.stream(old).forEach(Extents::close);
  }

  /** The arena's first record in the old space, from this address on; NULL if there is none. */
  public long firstOld(Arena arena, long from) {
    LongArrayList bounds = old[arena.ordinal()].bounds;
    long first = NULL;
    for (int i = bounds.size() - 2; i >= 0 && from < bounds.getLong(i + 1); i -= 2) {
      first = Math.max(from, bounds.getLong(i));
    }
    return first;
  }

  public void freeOld() {
    for (Extents arena : old) {
      for (int i = 0; i < arena.bounds.size(); i += 2) {
        scratch.free(arena.bounds.getLong(i), arena.bounds.getLong(i + 1) + PAGE_WORDS - 1);
      }
    }
    old = emptySpace();
  }

  public void save(Saver out) {
    out.put(words);
    Stream.of(young, old).flatMap(Arrays::stream).forEachOrdered(arena -> arena.save(out));
  }

  public void load(Loader in) {
    words = in.nextLong();
    Stream.of(young, old).flatMap(Arrays::stream).forEachOrdered(arena -> arena.load(in));
  }
}
