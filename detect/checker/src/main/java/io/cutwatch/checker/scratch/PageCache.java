package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.PAGE_BYTES;
import static io.cutwatch.checker.scratch.Scratch.PAGE_SHIFT;
import static io.cutwatch.checker.scratch.Scratch.PAGE_WORDS;
import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** The frames of memory that the scratches of one {@link Pager} share. */
final class PageCache {
  /**
   * Frames lie in a few slabs, so that reaching a word misses the processor's cache only once. With
   * their headers, larger ones would leave a quarter of each of the collector's regions empty.
   */
  static final int SLAB_SHIFT = 17;

  static final int SLAB_WORDS = 1 << SLAB_SHIFT;
  static final int NO_FRAME = -1;

  private static final int MIN_FRAMES = 4;
  private static final byte USED = 1;
  private static final byte DIRTY = 2;

  /** A snapshot needs the page as it is now, so it must be written before it changes. */
  private static final byte FROZEN = 4;

  long[][] slabs = {};
  private SpareMemory spare;
  private int ownFrames;
  private final IntArrayList free = new IntArrayList();
  private @Nullable Scratch[] owners = new Scratch[MIN_FRAMES];
  private int[] pages = new int[MIN_FRAMES];
  private byte[] marks = new byte[MIN_FRAMES];
  private int frameCount;
  private int hand;

  /** No earlier frame is frozen. */
  private int nextFrozen;

  PageCache(long memoryBytes, SpareMemory spare) {
    this.spare = spare;
    resize(memoryBytes, spare, 1);
  }

  /** As {@link Pager#resize}. A page that changed since {@link #freeze} may have to be written. */
  void resize(long memoryBytes, SpareMemory newSpare, double keptPart) {
    spare = newSpare;
    ownFrames = (int) Math.max(MIN_FRAMES, memoryBytes / PAGE_BYTES);
    int kept = Math.min(frameCount, ownFrames);
    while (kept < frameCount * keptPart && spare.take(PAGE_BYTES)) {
      kept++;
    }
    for (; frameCount > kept; frameCount--) {
      if (owners[frameCount - 1] != null) {
        evict(frameCount - 1);
      }
    }
    free.removeIfInt(frame -> frame >= frameCount);
    int frames = (int) (ownFrames + spare.bytes() / PAGE_BYTES);
    slabs = Arrays.copyOf(slabs, (frames >> (SLAB_SHIFT - PAGE_SHIFT)) + 1);
    for (int i = 0; i < slabs.length; i++) {
      long words = ((long) kept << PAGE_SHIFT) - ((long) i << SLAB_SHIFT);
      if (words < SLAB_WORDS) {
        slabs[i] = words <= 0 ? new long[0] : Arrays.copyOf(slabs[i], (int) words);
      }
    }
  }

  long mostFrames() {
    return Math.max(frameCount, ownFrames) + spare.leftBytes() / PAGE_BYTES;
  }

  /** Whether all its frames would stay. */
  boolean fits(long memoryBytes) {
    return frameCount <= Math.max(MIN_FRAMES, memoryBytes / PAGE_BYTES);
  }

  /**
   * A frame that holds no page.
   *
   * @param frozenOnly a page that has changed since {@link #freeze} may not be written, so the
   *     answer is {@link #NO_FRAME} if it is the turn of such a page to go
   */
  int claim(boolean frozenOnly) {
    if (!free.isEmpty()) {
      return free.popInt();
    }
    if (frameCount < ownFrames || spare.take(PAGE_BYTES)) {
      return addFrame();
    }
    int victim = nextUnused();
    if (frozenOnly && marks[victim] == DIRTY) {
      return NO_FRAME;
    }
    evict(victim);
    return victim;
  }

  private void evict(int frame) {
    writeBack(frame);
    owner(frame).evicted(pages[frame]);
    owners[frame] = null;
  }

  /** The clock algorithm: the first frame not used since the hand last passed it. */
  private int nextUnused() {
    while (true) {
      hand = (hand + 1) % frameCount;
      if ((marks[hand] & USED) == 0) {
        return hand;
      }
      marks[hand] &= ~USED;
      owner(hand).forgetPlace(pages[hand]);
    }
  }

  /** The first slab starts small, since most runs are. */
  private int addFrame() {
    int place = frameCount << PAGE_SHIFT;
    long[] slab = slabs[place >>> SLAB_SHIFT];
    if (startOf(frameCount) == slab.length) {
      int words = Math.min(SLAB_WORDS, Math.max(MIN_FRAMES * PAGE_WORDS, 2 * place));
      slabs[place >>> SLAB_SHIFT] = Arrays.copyOf(slab, words);
    }
    if (frameCount == pages.length) {
      owners = Arrays.copyOf(owners, 2 * frameCount);
      pages = Arrays.copyOf(pages, 2 * frameCount);
      marks = Arrays.copyOf(marks, 2 * frameCount);
    }
    return frameCount++;
  }

  /** Reads a page into a frame that has just been claimed. */
  void fill(int frame, Scratch owner, int page) {
    owners[frame] = owner;
    pages[frame] = page;
    marks[frame] = 0;
    owner.table().read(page, slabOf(frame), startOf(frame));
  }

  /** Notes a use of the frame, and returns whether it may be changed with no further call. */
  boolean use(int frame, boolean writing) {
    if (writing) {
      writeIfFrozen(frame);
    }
    marks[frame] |= (byte) (writing ? USED | DIRTY : USED);
    return marks[frame] == (USED | DIRTY);
  }

  /** Drops the frame's page unwritten. */
  void release(int frame) {
    owners[frame] = null;
    marks[frame] = 0;
    free.addInt(frame);
  }

  /** Keeps the changed pages as they are now, until they have been written. */
  void freeze() {
    for (int frame = 0; frame < frameCount; frame++) {
      marks[frame] |= (marks[frame] & DIRTY) == 0 ? 0 : FROZEN;
    }
    nextFrozen = 0;
  }

  /** Writes up to so many frozen pages, and returns whether there may be more. */
  boolean writeFrozen(int most) {
    for (int left = most; left > 0 && nextFrozen < frameCount; nextFrozen++) {
      left -= writeIfFrozen(nextFrozen) ? 1 : 0;
    }
    return nextFrozen < frameCount;
  }

  private boolean writeIfFrozen(int frame) {
    boolean frozen = (marks[frame] & FROZEN) != 0;
    if (frozen) {
      writeBack(frame);
    }
    return frozen;
  }

  private void writeBack(int frame) {
    if ((marks[frame] & DIRTY) != 0) {
      owner(frame).table().write(pages[frame], slabOf(frame), startOf(frame));
      marks[frame] &= USED;
    }
  }

  private Scratch owner(int frame) {
    return requireNonNull(owners[frame]);
  }

  private long[] slabOf(int frame) {
    return slabs[frame >>> (SLAB_SHIFT - PAGE_SHIFT)];
  }

  private static int startOf(int frame) {
    return (frame << PAGE_SHIFT) & (SLAB_WORDS - 1);
  }
}
