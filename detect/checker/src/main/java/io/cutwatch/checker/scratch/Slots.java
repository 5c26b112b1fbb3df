package io.cutwatch.checker.scratch;

import static io.cutwatch.checker.scratch.Scratch.PAGE_BYTES;
import static io.cutwatch.checker.scratch.Scratch.PAGE_WORDS;

import io.cutwatch.checker.PageFile;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.OptionalInt;
import java.util.function.IntConsumer;
import java.util.zip.CRC32C;
import org.agrona.collections.IntArrayList;

/**
 * The places for pages that one scratch has on disk. Its first few are in the file's part 0, so
 * that thousands of small scratches need no file each. The rest are in a part of its own, which is
 * deleted with it.
 *
 * <p>A <em>generation</em> lasts from one snapshot to the next. Only slots that were given back are
 * listed, so the lists follow what changes in a generation, and not the scratch's size.
 *
 * <p>The lowest free slot is taken first, so that the part can shrink after a peak.
 */
final class Slots {
  private static final int IN_PART_0 = 64;
  private static final int NO_PART = 0;

  /** So many free slots, a mebibyte, are not worth giving up. */
  private static final int SLACK = 256;

  private final ScratchFile file;
  private final ByteBuffer buffer;
  private final BitSet free = new BitSet(0);

  /** No lower slot is free. */
  private int lowestFree;

  /** Given back in this generation, but in the last snapshot. */
  private final IntArrayList superseded = new IntArrayList();

  /** In no snapshot but those before the last. */
  private final IntArrayList retired = new IntArrayList();

  private int part = NO_PART;
  private int count;
  private long generation = 1;
  private boolean inSnapshot;

  /** The buffer holds one page, and may be shared within a thread. */
  Slots(ScratchFile file, ByteBuffer buffer) {
    this.file = file;
    this.buffer = buffer;
  }

  long generation() {
    return generation;
  }

  int take() {
    part = part == NO_PART ? file.takePart() : part;
    int slot = free.nextSetBit(lowestFree);
    if (slot < 0) {
      return count++;
    }
    free.clear(slot);
    lowestFree = slot;
    return slot;
  }

  void giveBack(int slot, long takenInGeneration) {
    if (takenInGeneration == generation) {
      setFree(slot);
    } else {
      superseded.addInt(slot);
    }
  }

  private void setFree(int slot) {
    free.set(slot);
    lowestFree = Math.min(lowestFree, slot);
  }

  void read(int slot, int checksum, long[] into, int at) {
    file.pages().read(offsetOf(slot), buffer.clear());
    if (checksum() != checksum) {
      throw new DamagedSnapshotException("a page of the checker's scratch file is damaged");
    }
    buffer.clear().asLongBuffer().get(into, at, PAGE_WORDS);
  }

  /** Returns the page's checksum. */
  int write(int slot, long[] from, int at) {
    buffer.clear().asLongBuffer().put(from, at, PAGE_WORDS);
    file.pages().write(offsetOf(slot), buffer);
    return checksum();
  }

  private int checksum() {
    var crc = new CRC32C();
    crc.update(buffer.clear());
    return (int) crc.getValue();
  }

  private long offsetOf(int slot) {
    return slot < IN_PART_0
        ? ((part - 1L) * IN_PART_0 + slot) * PAGE_BYTES
        : PageFile.startOf(part) + (long) (slot - IN_PART_0) * PAGE_BYTES;
  }

  /** Ends the generation. Whoever goes on from this snapshot needs no earlier one. */
  void seal(Saver out) {
    moveAll(superseded, retired::addInt);
    inSnapshot = part != NO_PART;
    out.put(part).put(count).put(++generation).put(free.cardinality() + retired.size());
    free.stream().forEach(out::put);
    retired.forEachInt(out::put);
  }

  void load(Loader in) {
    part = in.nextInt();
    count = in.nextInt();
    generation = in.nextLong();
    for (int left = in.nextInt(); left > 0; left--) {
      setFree(in.nextInt());
    }
    inSnapshot = part != NO_PART;
    file.tookPart(part);
  }

  /** Returns the slot from which pages should move down, if they keep the part far too long. */
  OptionalInt releaseOlderSnapshots() {
    long needed = (long) count - free.cardinality();
    moveAll(retired, this::setFree);

    int wanted = (int) Math.min(count, needed + needed / 2 + SLACK);
    if (wanted < count) {
      int kept = Math.max(wanted, free.previousClearBit(count - 1) + 1);
      free.clear(kept, count);
      count = kept;
      file.pages().truncate(offsetOf(count));
    }
    return count > 2 * needed + SLACK ? OptionalInt.of(wanted) : OptionalInt.empty();
  }

  private static void moveAll(IntArrayList from, IntConsumer to) {
    from.forEachInt(to);
    from.clear();
    from.trimToSize();
  }

  boolean isInSnapshot() {
    return inSnapshot;
  }

  /** Call once no snapshot that is still wanted has the scratch. */
  void delete() {
    if (part != NO_PART) {
      file.giveBackPart(part, count > IN_PART_0);
    }
  }
}
