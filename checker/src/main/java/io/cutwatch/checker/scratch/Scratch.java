package io.cutwatch.checker.scratch;

import io.cutwatch.checker.PageFile;
import java.util.Arrays;

/**
 * An unbounded array of 64-bit words, of which a bounded part is in memory. Whatever grows with a
 * run lives here. New words are zero, and no allocation has address {@link #NULL}.
 */
public final class Scratch {
  public static final long NULL = 0;

  /** Records of one kind share pages, so that the hot kinds stay in memory. */
  public enum Arena {
    INDEX,
    GROUPS,
    HOLDERS,
    TRACKS,
    NOTES,
    TURNS,
    INSTANCES
  }

  private static final int PAGE_SHIFT = 9;
  static final int PAGE_WORDS = 1 << PAGE_SHIFT;
  private static final int MIN_FRAMES = 4;
  private static final int CHARS_PER_WORD = 4;

  /** Frames lie in slabs, so that reaching a word misses the processor's cache only once. */
  private static final int SLAB_SHIFT = 15;

  private static final int SLAB_WORDS = 1 << SLAB_SHIFT;
  private static final byte USED = 1;
  private static final byte DIRTY = 2;

  private final ShadowedFile file;
  private final long[][] slabs;
  private final int[] pageIn;
  private final byte[] marks;
  private int frameCount;
  private int hand;

  /** For each page, 1 + the index of its frame, or 0. */
  private int[] frameOf = new int[1];

  private int pageCount = 1;
  private long[] arenaNext = new long[Arena.values().length];
  private long misses;

  public Scratch(PageFile file, long memoryBytes) {
    this.file = new ShadowedFile(file);
    int frames = (int) Math.max(MIN_FRAMES, memoryBytes / (PAGE_WORDS * Long.BYTES));
    slabs = new long[(frames >> (SLAB_SHIFT - PAGE_SHIFT)) + 1][];
    pageIn = new int[frames];
    marks = new byte[frames];
  }

  public long get(long address) {
    int word = locate(address, USED);
    return slabs[word >>> SLAB_SHIFT][word & (SLAB_WORDS - 1)];
  }

  /** The word, or 0 if its page is not in memory. */
  long peek(long address) {
    int frame = frameOf[(int) (address >>> PAGE_SHIFT)] - 1;
    int word = frame << PAGE_SHIFT | ((int) address & (PAGE_WORDS - 1));
    return frame < 0 ? 0 : slabs[word >>> SLAB_SHIFT][word & (SLAB_WORDS - 1)];
  }

  public void set(long address, long value) {
    int word = locate(address, USED | DIRTY);
    slabs[word >>> SLAB_SHIFT][word & (SLAB_WORDS - 1)] = value;
  }

  @SuppressWarnings("EnumOrdinal") // An array beats a map here, and the checkpoint has a version.
  public long allocate(Arena arena, long words) {
    if (words >= PAGE_WORDS) {
      return newPages((words + PAGE_WORDS - 1) >> PAGE_SHIFT);
    }
    long address = arenaNext[arena.ordinal()];
    if ((-address & (PAGE_WORDS - 1)) < words) {
      address = newPages(1);
    }
    arenaNext[arena.ordinal()] = address + words;
    return address;
  }

  /** The allocation will never be used again. If it has pages of its own, their disk is reused. */
  void release(long address, long words) {
    for (long left = words / PAGE_WORDS; left > 0; left--) {
      int page = (int) ((address >>> PAGE_SHIFT) + left - 1);
      if (frameOf[page] != 0) {
        marks[frameOf[page] - 1] = 0;
      }
      file.discard(page);
    }
  }

  public static int wordsFor(String text) {
    return 1 + (text.length() + CHARS_PER_WORD - 1) / CHARS_PER_WORD;
  }

  /** Fills {@link #wordsFor} words. */
  public void setText(long address, String text) {
    set(address, text.length());
    for (int word = 1; word < wordsFor(text); word++) {
      set(address + word, pack(text, word));
    }
  }

  public boolean hasText(long address, String text) {
    boolean same = get(address) == text.length();
    for (int word = 1; same && word < wordsFor(text); word++) {
      same = get(address + word) == pack(text, word);
    }
    return same;
  }

  public String getText(long address) {
    char[] chars = new char[(int) get(address)];
    for (int i = 0; i < chars.length; i++) {
      long word = get(address + 1 + i / CHARS_PER_WORD);
      chars[i] = (char) (word >>> (Character.SIZE * (i % CHARS_PER_WORD)));
    }
    return new String(chars);
  }

  /** How many times a page had to be brought into memory. */
  public long misses() {
    return misses;
  }

  public void save(Saver out) {
    for (int i = 0; i < frameCount; i++) {
      writeBack(i);
    }
    file.save(out);
    out.put(pageCount).put(arenaNext, arenaNext.length);
  }

  public void load(Loader in) {
    file.load(in);
    pageCount = in.nextInt();
    frameOf = new int[pageCount];
    arenaNext = in.nextLongs();
  }

  public void checkpointStored() {
    file.checkpointStored();
  }

  private static long pack(String text, int word) {
    long packed = 0;
    int first = (word - 1) * CHARS_PER_WORD;
    for (int i = Math.min(text.length(), first + CHARS_PER_WORD) - 1; i >= first; i--) {
      packed = packed << Character.SIZE | text.charAt(i);
    }
    return packed;
  }

  private long newPages(long count) {
    long address = (long) pageCount << PAGE_SHIFT;
    pageCount = Math.toIntExact(pageCount + count);
    if (pageCount > frameOf.length) {
      frameOf = Arrays.copyOf(frameOf, pageCount + pageCount / 2);
    }
    return address;
  }

  private int locate(long address, int mark) {
    int page = (int) (address >>> PAGE_SHIFT);
    int frame = frameOf[page] - 1;
    if (frame < 0) {
      frame = bringIn(page);
    }
    marks[frame] |= (byte) mark;
    return frame << PAGE_SHIFT | ((int) address & (PAGE_WORDS - 1));
  }

  private int bringIn(int page) {
    misses++;
    int frame = frameCount < marks.length ? frameCount++ : evict();
    int word = frame << PAGE_SHIFT;
    if (slabs[word >>> SLAB_SHIFT] == null) {
      slabs[word >>> SLAB_SHIFT] = new long[SLAB_WORDS];
    }
    file.read(page, slabs[word >>> SLAB_SHIFT], word & (SLAB_WORDS - 1));
    pageIn[frame] = page;
    frameOf[page] = frame + 1;
    return frame;
  }

  /** The clock algorithm: takes the first frame not used since the hand last passed it. */
  private int evict() {
    while (true) {
      hand = (hand + 1) % marks.length;
      if ((marks[hand] & USED) == 0) {
        writeBack(hand);
        frameOf[pageIn[hand]] = 0;
        return hand;
      }
      marks[hand] &= ~USED;
    }
  }

  private void writeBack(int frame) {
    if ((marks[frame] & DIRTY) != 0) {
      int word = frame << PAGE_SHIFT;
      file.write(pageIn[frame], slabs[word >>> SLAB_SHIFT], word & (SLAB_WORDS - 1));
      marks[frame] &= ~DIRTY;
    }
  }
}
