package io.cutwatch.checker.scratch;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Moves the pages of some scratches between memory and disk. One thread at a time may use it and
 * its scratches.
 *
 * <p>For a snapshot it freezes the changed pages, writes them, then writes the changed nodes of the
 * page tables, and <em>seals</em> their roots. No later change reaches the disk before that, so the
 * live tables are the snapshot's too, and nothing is copied.
 */
public final class Pager {
  /** Of its memory, one part in so many is for page tables, which then cover 16 times the rest. */
  private static final int TABLES_SHARE = 16;

  /** Releasing so many pages takes about a tenth of a millisecond. */
  private static final int RELEASED_AT_ONCE = 512;

  private final ScratchFile file;
  private final PageCache cache;
  private final NodeCache nodes;
  private final ByteBuffer buffer =
      ByteBuffer.allocateDirect(Scratch.PAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final Map<Long, Scratch> scratches = new LinkedHashMap<>();

  /** Closed while a snapshot was being written, which still needs their pages. */
  private final List<Scratch> closing = new ArrayList<>();

  /** Of closed scratches: those that the last snapshot has, and those that only older ones have. */
  private final List<Slots> superseded = new ArrayList<>();

  private final List<Slots> retired = new ArrayList<>();
  private final Set<Scratch> releasing = new LinkedHashSet<>();
  private final Set<Scratch> shrinking = new LinkedHashSet<>();
  private List<Scratch> frozen = List.of();
  private Saver state = new Saver();
  private boolean sealed = true;
  private long nextNumber;
  private long misses;

  Pager(ScratchFile file, long memoryBytes, SpareMemory spare) {
    this.file = file;
    cache = new PageCache(memoryBytes, spare);
    nodes = new NodeCache((memoryBytes + spare.bytes()) / TABLES_SHARE);
  }

  /**
   * From now on it has this memory. It keeps at most the given part of the pages that are in it.
   */
  public void resize(long memoryBytes, SpareMemory spare, double keptPart) {
    if (!cache.fits(memoryBytes)) {
      writeFrozen(Integer.MAX_VALUE);
    }
    cache.resize(memoryBytes, spare, keptPart);
    nodes.resize((memoryBytes + spare.bytes()) / TABLES_SHARE);
  }

  public Scratch newScratch() {
    return add(nextNumber++);
  }

  private Scratch add(long number) {
    var scratch = new Scratch(this, number, newTable());
    scratches.put(number, scratch);
    return scratch;
  }

  PageTable newTable() {
    return new PageTable(new Slots(file, buffer), nodes);
  }

  /** The one that had this {@link Scratch#number} when the snapshot was taken. */
  public Scratch scratch(long number) {
    return requireNonNull(scratches.get(number));
  }

  /** How many times a page had to be brought into memory. */
  public long misses() {
    return misses;
  }

  PageCache cache() {
    return cache;
  }

  /** Returns the page's frame. */
  int bringIn(Scratch scratch, int page) {
    misses++;
    int frame = cache.claim(!sealed);
    for (; frame == PageCache.NO_FRAME; frame = cache.claim(!sealed)) {
      writeFrozen(1);
    }
    cache.fill(frame, scratch, page);
    return frame;
  }

  /** While this is false, the page tables may change only for the snapshot's sake. */
  boolean isSealed() {
    return sealed;
  }

  void hasFreed(Scratch scratch) {
    releasing.add(scratch);
  }

  /** Gives back some of the pages that have been freed. Call it often. */
  public void releaseSome() {
    for (int left = RELEASED_AT_ONCE; left > 0 && sealed && !releasing.isEmpty(); ) {
      Scratch scratch = releasing.iterator().next();
      while (left > 0 && scratch.releaseOne()) {
        left--;
      }
      if (left > 0) {
        releasing.remove(scratch);
      }
    }
    if (sealed && !shrinking.isEmpty()) {
      Scratch scratch = shrinking.iterator().next();
      if (!scratch.moveSomeDown()) {
        shrinking.remove(scratch);
      }
    }
  }

  void close(Scratch scratch) {
    if (!sealed) {
      closing.add(scratch);
      return;
    }
    scratches.remove(scratch.number());
    free(scratch);
  }

  void free(Scratch scratch) {
    shrinking.remove(scratch);
    scratch.releaseMemory();
    Slots slots = scratch.table().slots();
    if (slots.isInSnapshot()) {
      superseded.add(slots);
    } else {
      slots.delete();
    }
  }

  void freeze() {
    writeFrozen(Integer.MAX_VALUE);
    frozen = List.copyOf(scratches.values());
    state = new Saver().put(nextNumber).put(frozen.size());
    frozen.forEach(scratch -> scratch.freeze(state.put(scratch.number())));
    cache.freeze();
    sealed = false;
  }

  /** Writes about so many of the snapshot's pages, and returns whether there are more. */
  boolean writeFrozen(int most) {
    if (!sealed && !cache.writeFrozen(most) && !nodes.writeChanged(most)) {
      seal();
    }
    return !sealed;
  }

  private void seal() {
    frozen.forEach(scratch -> scratch.table().seal(state));
    frozen = List.of();
    retired.addAll(superseded);
    superseded.clear();
    sealed = true;
    closing.forEach(this::close);
    closing.clear();
  }

  void saveFrozen(Saver out) {
    writeFrozen(Integer.MAX_VALUE);
    out.append(state);
    state = new Saver();
  }

  void load(Loader in) {
    nextNumber = in.nextLong();
    for (int left = in.nextInt(); left > 0; left--) {
      add(in.nextLong()).load(in);
    }
    scratches.values().forEach(scratch -> scratch.table().load(in));
  }

  void releaseOlderSnapshots() {
    for (Scratch scratch : scratches.values()) {
      if (scratch.table().releaseOlderSnapshots()) {
        shrinking.add(scratch);
      }
    }
    retired.forEach(Slots::delete);
    retired.clear();
  }
}
