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
    SUMMARIES,
    GROUPS,
    HOLDERS,
    TRACKS,
    NOTES,
    TURNS,
    INSTANCES
  }

  private static final int PAGE_SHIFT = 9;
  static final int PAGE_WORDS = 1 << PAGE_SHIFT;
  static final int PAGE_BYTES = PAGE_WORDS * Long.BYTES;
  private static final int MIN_FRAMES = 4;
  private static final int CHARS_PER_WORD = 4;

  /** Frames lie in a few slabs, so that reaching a word misses the processor's cache only once. */
  private static final int SLAB_SHIFT = 19;

  private static final int SLAB_WORDS = 1 << SLAB_SHIFT;

  private static final int IN_MEMORY = 1;
  private static final int USED = 2;
  private static final int DIRTY = 4;

  /** A snapshot needs the page as it is now, so it must be written before it changes. */
  private static final int OWED = 8;

  private static final int MARKS = PAGE_WORDS - 1;

  private final ShadowedFile file;
  private SpareMemory spare;
  private int ownFrames;
  private long[][] slabs = {};
  private int[] pageIn = {};
  private int frameCount;
  private int hand;

  /** No earlier frame holds an owed page. */
  private int nextOwing;

  /** For each page in memory, its frame's first word among all the slabs', plus its marks. */
  private int[] places = new int[1];

  private int pageCount = 1;
  private long[] arenaNext = new long[Arena.values().length];
  private long misses;

  /** It may use {@code memoryBytes}, and whatever it can get of the spare. */
  public Scratch(PageFile file, long memoryBytes, SpareMemory spare) {
    this.spare = spare;
    this.file = new ShadowedFile(file);
    resize(memoryBytes, spare, 1);
  }

  /** From now on it has this memory. It keeps at most the given part of the pages that are in it. */
  public void resize(long memoryBytes, SpareMemory newSpare, double keptPart) {
    spare = newSpare;
    ownFrames = (int) Math.max(MIN_FRAMES, memoryBytes / PAGE_BYTES);
    int kept = Math.min(frameCount, ownFrames);
    while (kept < frameCount * keptPart && spare.take(PAGE_BYTES)) {
      kept++;
    }
    while (frameCount > kept) {
      int page = pageIn[--frameCount];
      writeBack(page);
      places[page] = 0;
    }
    pageIn = Arrays.copyOf(pageIn, (int) (ownFrames + spare.bytes() / PAGE_BYTES));
    slabs = Arrays.copyOf(slabs, (pageIn.length >> (SLAB_SHIFT - PAGE_SHIFT)) + 1);
    for (int i = 0; i < slabs.length; i++) {
      long words = ((long) kept << PAGE_SHIFT) - ((long) i << SLAB_SHIFT);
      if (words < SLAB_WORDS) {
        slabs[i] = words <= 0 ? new long[0] : Arrays.copyOf(slabs[i], (int) words);
      }
    }
  }

  public long get(long address) {
    int place = places[pageOf(address)];
    if ((place & USED) == 0) {
      place = use(pageOf(address));
    }
    return slabs[place >>> SLAB_SHIFT][inSlab(place, address)];
  }

  /** The word, or 0 if its page is not in memory. */
  long peek(long address) {
    int place = places[pageOf(address)];
    return place == 0 ? 0 : slabs[place >>> SLAB_SHIFT][inSlab(place, address)];
  }

  public void set(long address, long value) {
    int place = places[pageOf(address)];
    if ((place & MARKS) != (IN_MEMORY | USED | DIRTY)) {
      place = useForWriting(pageOf(address));
    }
    slabs[place >>> SLAB_SHIFT][inSlab(place, address)] = value;
  }

  private static int pageOf(long address) {
    return (int) (address >>> PAGE_SHIFT);
  }

  private static int inSlab(int place, long address) {
    return (place & (SLAB_WORDS - PAGE_WORDS)) | ((int) address & (PAGE_WORDS - 1));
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
      pay(page);
      places[page] &= ~(USED | DIRTY);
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

  /** Keeps the words as they are now, for {@link #saveFrozen}, however they are changed later. */
  Saver freeze() {
    for (int frame = 0; frame < frameCount; frame++) {
      places[pageIn[frame]] |= (places[pageIn[frame]] & DIRTY) == 0 ? 0 : OWED;
    }
    nextOwing = 0;
    file.freeze();
    return new Saver().put(pageCount).put(arenaNext, arenaNext.length);
  }

  /** Writes up to so many frozen pages, and returns whether there may be more. */
  boolean writeFrozen(int pages) {
    for (int left = pages; left > 0 && nextOwing < frameCount; nextOwing++) {
      left -= pay(pageIn[nextOwing]) ? 1 : 0;
    }
    return nextOwing < frameCount;
  }

  void saveFrozen(Saver out) {
    file.saveFrozen(out);
  }

  public void load(Loader in) {
    file.load(in);
    pageCount = in.nextInt();
    places = new int[pageCount];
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
    if (pageCount > places.length) {
      places = Arrays.copyOf(places, pageCount + pageCount / 2);
    }
    return address;
  }

  private int use(int page) {
    places[page] = (places[page] == 0 ? bringIn(page) : places[page]) | USED;
    return places[page];
  }

  private int useForWriting(int page) {
    pay(page);
    places[page] = use(page) | DIRTY;
    return places[page];
  }

  private int bringIn(int page) {
    misses++;
    int frame = frameCount < ownFrames || spare.take(PAGE_BYTES) ? addFrame() : evict();
    int place = frame << PAGE_SHIFT;
    file.read(page, slabs[place >>> SLAB_SHIFT], inSlab(place, 0));
    pageIn[frame] = page;
    return place | IN_MEMORY;
  }

  /** The first slab starts small, since most runs are. */
  private int addFrame() {
    int place = frameCount << PAGE_SHIFT;
    long[] slab = slabs[place >>> SLAB_SHIFT];
    if (inSlab(place, 0) == slab.length) {
      int words = Math.min(SLAB_WORDS, Math.max(MIN_FRAMES * PAGE_WORDS, 2 * place));
      slabs[place >>> SLAB_SHIFT] = Arrays.copyOf(slab, words);
    }
    return frameCount++;
  }

  /** The clock algorithm: takes the first frame not used since the hand last passed it. */
  private int evict() {
    while (true) {
      hand = (hand + 1) % frameCount;
      int page = pageIn[hand];
      if ((places[page] & USED) == 0) {
        writeBack(page);
        places[page] = 0;
        return hand;
      }
      places[page] &= ~USED;
    }
  }

  /** Writes the page, and returns true, if a snapshot is waiting for it. */
  private boolean pay(int page) {
    boolean owed = (places[page] & OWED) != 0;
    if (owed) {
      writeBack(page);
    }
    return owed;
  }

  private void writeBack(int page) {
    int place = places[page];
    if ((place & DIRTY) != 0) {
      file.write(page, slabs[place >>> SLAB_SHIFT], inSlab(place, 0));
      if ((place & OWED) != 0) {
        file.freeze(page);
      }
      places[page] &= ~(DIRTY | OWED);
    }
  }
}
