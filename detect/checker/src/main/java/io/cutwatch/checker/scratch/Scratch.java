package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.PageCache.NO_FRAME;
import static io.cutwatch.checker.scratch.PageCache.SLAB_SHIFT;
import static io.cutwatch.checker.scratch.PageCache.SLAB_WORDS;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * An unbounded array of 64-bit words, of which a bounded part is in memory. Whatever grows with a
 * run lives here. New words are zero, and no allocation has address {@link #NULL}.
 */
public final class Scratch implements Allocator {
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

  static final int PAGE_SHIFT = 9;
  static final int PAGE_WORDS = 1 << PAGE_SHIFT;
  static final int PAGE_BYTES = PAGE_WORDS * Long.BYTES;
  static final int ABSENT = -1;
  private static final int CHARS_PER_WORD = 4;
  private static final long NO_PLACE = -1L << Integer.SIZE;
  private static final int WRITABLE = 1;
  private static final long NO_ORIGINAL = -1;

  private final Pager pager;
  private final long number;
  private final PageCache cache;

  /** By page, for those in memory. */
  private final Int2IntHashMap frames = new Int2IntHashMap(NO_FRAME);

  /**
   * A direct-mapped cache of the pages in use, like a processor's TLB. An entry is page * 2^32,
   * plus its frame's first word among all the slabs', plus {@link #WRITABLE}.
   */
  private long[] places = {NO_PLACE};

  /** Runs of pages that have been freed but not yet released: the first, and the one after. */
  private final IntArrayList freed = new IntArrayList();

  /** For a {@link #fork}: the pages that it has yet to copy from its original. */
  private final BitSet uncopied = new BitSet();

  private @Nullable Scratch original;
  private @Nullable Scratch fork;
  private PageTable table;
  private boolean closed;
  private int pageCount = 1;

  @SuppressWarnings("UnusedVariable") // Written so that the compiler keeps the loads.
  private long touched;

  private long[] arenaNext = new long[Arena.values().length];

  Scratch(Pager pager, long number, PageTable table) {
    this.pager = pager;
    this.number = number;
    this.table = table;
    cache = pager.cache();
  }

  public long get(long address) {
    int page = pageOf(address);
    long entry = places[page & (places.length - 1)];
    int place = (int) (entry >>> Integer.SIZE) == page ? (int) entry : use(page, false);
    return cache.slabs[place >>> SLAB_SHIFT][inSlab(place, address)];
  }

  /** Where the word lies in its {@link #slab}, with the rest of its page, until the next call. */
  int placeOf(long address) {
    int page = pageOf(address);
    long entry = places[page & (places.length - 1)];
    int place = (int) (entry >>> Integer.SIZE) == page ? (int) entry : use(page, false);
    return (place & -PAGE_WORDS) | ((int) address & (PAGE_WORDS - 1));
  }

  /** The word at that place has its remainder by {@link PageCache#SLAB_WORDS} as its index. */
  long[] slab(int place) {
    return cache.slabs[place >>> SLAB_SHIFT];
  }

  /** The word, or 0 if its page has not been used lately. */
  public long peek(long address) {
    int page = pageOf(address);
    long entry = places[page & (places.length - 1)];
    return entry >>> Integer.SIZE == Integer.toUnsignedLong(page) && entry != NO_PLACE
        ? cache.slabs[(int) entry >>> SLAB_SHIFT][inSlab((int) entry, address)]
        : 0;
  }

  /**
   * As {@link #placeOf} for so many addresses, with {@link #ABSENT} where {@link #peek} gives 0.
   */
  void locate(long[] addresses, int[] into, int count) {
    long[] known = places;
    for (int i = 0; i < count; i++) {
      long address = addresses[i];
      long entry = known[pageOf(address) & (known.length - 1)];
      boolean inUse = entry >>> Integer.SIZE == address >>> PAGE_SHIFT && entry != NO_PLACE;
      into[i] = inUse ? ((int) entry & -PAGE_WORDS) | ((int) address & (PAGE_WORDS - 1)) : ABSENT;
    }
  }

  /** The word at this offset from a place; or 0 if that is absent, or lies beyond its page. */
  long near(int place, int offset) {
    return (place | (PAGE_WORDS - 1 - offset - (place & (PAGE_WORDS - 1)))) < 0
        ? 0
        : cache.slabs[place >>> SLAB_SHIFT][(place & (SLAB_WORDS - 1)) + offset];
  }

  /** Loads the word {@link #near} each place, in a loop so short that dozens of misses overlap. */
  void touch(int[] located, int offset, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      sum += near(located[i], offset);
    }
    touched = sum;
  }

  public void set(long address, long value) {
    int page = pageOf(address);
    long entry = places[page & (places.length - 1)];
    boolean ready = (int) (entry >>> Integer.SIZE) == page && (entry & WRITABLE) != 0;
    int place = ready ? (int) entry : use(page, true);
    cache.slabs[place >>> SLAB_SHIFT][inSlab(place, address)] = value;
  }

  /** The lowest word first. */
  public void copy(long from, long to, int words) {
    for (int word = 0; word < words; word++) {
      set(to + word, get(from + word));
    }
  }

  private static int pageOf(long address) {
    return (int) (address >>> PAGE_SHIFT);
  }

  private static int inSlab(int place, long address) {
    return (place & (SLAB_WORDS - PAGE_WORDS)) | ((int) address & (PAGE_WORDS - 1));
  }

  @Override
  @SuppressWarnings("EnumOrdinal") // An array beats a map here, and a snapshot has a version.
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

  /** Frees the whole pages between two addresses. They must never be used again. */
  void free(long from, long to) {
    int first = pageOf(from + PAGE_WORDS - 1);
    if (first < pageOf(to)) {
      freed.addInt(first);
      freed.addInt(pageOf(to));
      pager.hasFreed(this);
    }
  }

  /** Gives the memory and disk of one freed page back. Returns false if none was left. */
  boolean releaseOne() {
    if (freed.isEmpty()) {
      return false;
    }
    int page = freed.popInt() - 1;
    if (page > freed.getInt(freed.size() - 1)) {
      freed.addInt(page);
    } else {
      freed.popInt();
    }
    keepForFork(page);
    int frame = frames.get(page);
    if (frame != NO_FRAME) {
      evicted(page);
      cache.release(frame);
    }
    table.discard(page);
    return true;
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

  public String getText(long address) {
    char[] chars = new char[(int) get(address)];
    for (int i = 0; i < chars.length; i++) {
      long word = get(address + 1 + i / CHARS_PER_WORD);
      chars[i] = (char) (word >>> (Character.SIZE * (i % CHARS_PER_WORD)));
    }
    return new String(chars);
  }

  /**
   * A scratch with the same words, which then changes on its own. A page is copied when the fork
   * uses it, or this one changes it. Close it before this one is forked again, cleared or closed.
   */
  public Scratch fork() {
    Scratch copy = pager.newScratch();
    copy.pageCount = pageCount;
    copy.arenaNext = arenaNext.clone();
    copy.uncopied.set(0, pageCount);
    copy.original = this;
    fork = copy;
    Arrays.fill(places, NO_PLACE);
    return copy;
  }

  /** The {@link #fork} that it had when the snapshot was taken. */
  public Optional<Scratch> restoredFork() {
    return Optional.ofNullable(fork);
  }

  private boolean forkLacks(int page) {
    return fork != null && fork.uncopied.get(page);
  }

  private void keepForFork(int page) {
    if (fork != null) {
      fork.copyIfDue(page);
    }
  }

  private void copyIfDue(int page) {
    if (original != null && uncopied.get(page)) {
      uncopied.clear(page);
      // By way of the heap, since bringing one of the two in may evict the other.
      int from = original.use(page, false);
      long[] words =
          Arrays.copyOfRange(
              cache.slabs[from >>> SLAB_SHIFT], inSlab(from, 0), inSlab(from, 0) + PAGE_WORDS);
      int to = use(page, true);
      System.arraycopy(words, 0, cache.slabs[to >>> SLAB_SHIFT], inSlab(to, 0), PAGE_WORDS);
    }
  }

  /** What {@link Pager#scratch} knows it by. */
  public long number() {
    return number;
  }

  /**
   * Frees the scratch's memory, and its disk as soon as no snapshot needs that. Do not use it
   * again.
   */
  public void close() {
    closed = true;
    if (original != null) {
      original.fork = null;
      original = null;
    }
    Arrays.fill(places, NO_PLACE);
    pager.close(this);
  }

  /** Makes it as new, with all its pages freed; or returns false if it cannot just now. */
  public boolean clear() {
    if (!pager.isSealed()) {
      return false;
    }
    pager.free(this);
    table = pager.newTable();
    pageCount = 1;
    Arrays.fill(arenaNext, NULL);
    return true;
  }

  boolean moveSomeDown() {
    return table.moveSomeDown(pageCount);
  }

  /** How much of all its pager's scratches can be in memory, if no other pager grows. */
  long wordsThatFit() {
    return cache.mostFrames() << PAGE_SHIFT;
  }

  PageTable table() {
    return table;
  }

  void releaseMemory() {
    frames.forEachInt((page, frame) -> cache.release(frame));
    freed.clear();
    frames.clear();
    frames.compact();
    places = new long[] {NO_PLACE};
    table.close();
  }

  void freeze(Saver out) {
    Arrays.fill(places, NO_PLACE);
    out.put(pageCount).put(arenaNext, arenaNext.length).put(freed.toIntArray(), freed.size());
    long[] words = uncopied.toLongArray();
    out.put(words, words.length).put(original == null ? NO_ORIGINAL : original.number);
  }

  void load(Loader in) {
    pageCount = in.nextInt();
    arenaNext = in.nextLongs();
    Arrays.stream(in.nextInts()).forEach(freed::addInt);
    uncopied.or(BitSet.valueOf(in.nextLongs()));
    long forkedFrom = in.nextLong();
    if (forkedFrom != NO_ORIGINAL) {
      original = pager.scratch(forkedFrom);
      original.fork = this;
    }
    pager.hasFreed(this);
  }

  private static long pack(String text, int word) {
    long packed = 0;
    int first = (word - 1) * CHARS_PER_WORD;
    for (int i = Math.min(text.length(), first + CHARS_PER_WORD) - 1; i >= first; i--) {
      packed = packed << Character.SIZE | text.charAt(i);
    }
    return packed;
  }

  long newPages(long count) {
    long address = (long) pageCount << PAGE_SHIFT;
    pageCount = Math.toIntExact(pageCount + count);
    return address;
  }

  private int use(int page, boolean writing) {
    if (closed) {
      throw new IllegalStateException("the scratch has been closed");
    }
    copyIfDue(page);
    if (writing) {
      keepForFork(page);
    }
    int frame = frames.get(page);
    if (frame == NO_FRAME) {
      frame = pager.bringIn(this, page);
      frames.put(page, frame);
      if (2 * frames.size() > places.length) {
        places = new long[2 * places.length];
        Arrays.fill(places, NO_PLACE);
      }
    }
    int place =
        frame << PAGE_SHIFT | (cache.use(frame, writing) && !forkLacks(page) ? WRITABLE : 0);
    places[page & (places.length - 1)] = (long) page << Integer.SIZE | place;
    return place;
  }

  /** Has the next use of the page go by way of the {@link PageCache}. */
  void forgetPlace(int page) {
    int index = page & (places.length - 1);
    places[index] = places[index] >>> Integer.SIZE == page ? NO_PLACE : places[index];
  }

  void evicted(int page) {
    forgetPlace(page);
    frames.remove(page);
  }
}
