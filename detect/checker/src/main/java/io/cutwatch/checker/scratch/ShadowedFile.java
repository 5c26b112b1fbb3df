package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.PAGE_BYTES;

import io.cutwatch.checker.PageFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * Keeps pages in a file without overwriting any that a checkpoint needs, so that a crash at any
 * moment leaves the last stored checkpoint whole. Every page is checked as it is read.
 */
final class ShadowedFile {
  /** Slots count from 1, so that a zeroed table means "never written". */
  private static final int NO_SLOT = 0;

  private final PageFile file;
  private final ByteBuffer bytes =
      ByteBuffer.allocateDirect(PAGE_BYTES).order(ByteOrder.LITTLE_ENDIAN);
  private final LongBuffer words = bytes.asLongBuffer();
  private final CRC32C crc = new CRC32C();

  private int[] slots = {};
  private int[] checksums = {};
  private int[] frozenSlots = {};
  private int[] frozenChecksums = {};
  private BitSet taken = new BitSet();
  private BitSet frozen = new BitSet();
  private BitSet latestCheckpoint = new BitSet();
  private int firstFree = 1;

  ShadowedFile(PageFile file) {
    this.file = file;
  }

  void read(int page, long[] into, int at) {
    if (page >= slots.length || slots[page] == NO_SLOT) {
      Arrays.fill(into, at, at + Scratch.PAGE_WORDS, 0);
      return;
    }
    file.read(offsetOf(slots[page]), bytes.clear());
    if (checksum() != checksums[page]) {
      throw new IllegalStateException("the checker's scratch file is damaged");
    }
    words.get(0, into, at, Scratch.PAGE_WORDS);
  }

  void write(int page, long[] from, int at) {
    if (page >= slots.length) {
      slots = Arrays.copyOf(slots, page + page / 2 + 1);
      checksums = Arrays.copyOf(checksums, slots.length);
    }
    if (slots[page] == NO_SLOT || frozen.get(slots[page])) {
      firstFree = taken.nextClearBit(firstFree);
      taken.set(firstFree);
      slots[page] = firstFree;
    }
    words.put(0, from, at, Scratch.PAGE_WORDS);
    checksums[page] = checksum();
    file.write(offsetOf(slots[page]), bytes.clear());
  }

  void discard(int page) {
    if (page < slots.length && slots[page] != NO_SLOT) {
      if (!frozen.get(slots[page])) {
        taken.clear(slots[page]);
        firstFree = Math.min(firstFree, slots[page]);
      }
      slots[page] = NO_SLOT;
    }
  }

  /** Starts a checkpoint with every page as it was last written. */
  void freeze() {
    frozenSlots = slots.clone();
    frozenChecksums = checksums.clone();
    frozen.or(setOf(slots));
  }

  /** The checkpoint is to have the page as it was just written. */
  void freeze(int page) {
    if (page >= frozenSlots.length) {
      frozenSlots = Arrays.copyOf(frozenSlots, slots.length);
      frozenChecksums = Arrays.copyOf(frozenChecksums, slots.length);
    }
    frozenSlots[page] = slots[page];
    frozenChecksums[page] = checksums[page];
    frozen.set(slots[page]);
  }

  void saveFrozen(Saver out) {
    latestCheckpoint = setOf(frozenSlots);
    out.put(frozenSlots, frozenSlots.length).put(frozenChecksums, frozenChecksums.length);
    frozenSlots = new int[0];
    frozenChecksums = frozenSlots;
  }

  void load(Loader in) {
    slots = in.nextInts();
    checksums = in.nextInts();
    latestCheckpoint = setOf(slots);
    checkpointStored();
    // A file that is not this checkpoint's is best found out before any work is done on it.
    IntStream.range(0, slots.length)
        .filter(page -> slots[page] != NO_SLOT)
        .limit(1)
        .forEach(page -> read(page, new long[Scratch.PAGE_WORDS], 0));
  }

  /** Frees the slots that only older checkpoints needed. */
  void checkpointStored() {
    frozen = (BitSet) latestCheckpoint.clone();
    taken = setOf(slots);
    taken.or(frozen);
    firstFree = 1;
  }

  private static BitSet setOf(int[] slots) {
    BitSet used = new BitSet();
    for (int slot : slots) {
      used.set(slot);
    }
    return used;
  }

  private int checksum() {
    crc.reset();
    crc.update(bytes.clear());
    return (int) crc.getValue();
  }

  private static long offsetOf(int slot) {
    return (slot - 1L) * PAGE_BYTES;
  }
}
