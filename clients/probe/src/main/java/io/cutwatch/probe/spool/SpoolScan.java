package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.Tail;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Does for many spools at once what a shipper does at each tick. Each access to a spool misses the
 * cache, since its process keeps taking the lines back, and the processor overlaps such misses only
 * in loops as short as these. Not thread-safe, and a reader may be in one scan at a time.
 */
public final class SpoolScan {
  /** More than this is worth a miss of its own. */
  private static final int MAX_AHEAD_BYTES = 512;

  private static final VarHandle WORDS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final SpoolReader[] readers;
  private final ByteBuffer[] maps;
  private final long[] lengths;
  private final long[] spilled;
  private final int[] addresses;
  private final int[] counts;
  private byte[] ahead = {};

  /** Written so that the compiler keeps the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private long prefetched;

  public SpoolScan(List<SpoolReader> spools) {
    readers = spools.toArray(SpoolReader[]::new);
    maps = Arrays.stream(readers).map(SpoolReader::map).toArray(ByteBuffer[]::new);
    lengths = new long[readers.length];
    spilled = new long[readers.length];
    addresses = new int[readers.length];
    counts = new int[readers.length];
  }

  /** Each spool's {@link SpoolReader#length}, in an array that the next call uses again. */
  public long[] lengths() {
    for (int i = 0; i < maps.length; i++) {
      lengths[i] = (long) WORDS.get(maps[i], Tail.COMMIT_AT) >>> 1;
    }
    VarHandle.acquireFence();
    return lengths;
  }

  /**
   * Copies what the spools have gained between the last two calls of {@link #lengths}, so that
   * {@link SpoolReader#read} need not touch them. It leaves out what is long or in a new block.
   */
  public void readAhead() {
    int bytes = 0;
    for (int i = 0; i < readers.length; i++) {
      long from = readers[i].knownLength();
      addresses[i] = readers[i].mappedAddress(from, lengths[i]);
      counts[i] =
          addresses[i] < 0 || lengths[i] - from > MAX_AHEAD_BYTES ? 0 : (int) (lengths[i] - from);
      bytes += counts[i];
    }
    ahead = ahead.length < bytes ? new byte[2 * bytes] : ahead;
    prefetch();
    copy();
    VarHandle.acquireFence();
    loadSpilled();
    for (int i = 0, at = 0; i < readers.length; at += counts[i++]) {
      // The slot of a block that has been spilled may have been reused during the copy.
      boolean sound = spilled[i] <= lengths[i] - counts[i];
      readers[i].readAhead(lengths[i], ahead, at, sound ? counts[i] : 0);
    }
  }

  /** A copy branches on its length, which would keep the next one's misses from starting. */
  private void prefetch() {
    long sum = 0;
    for (int i = 0; i < maps.length; i++) {
      if (counts[i] > 0) {
        sum += (long) WORDS.get(maps[i], addresses[i] & -Long.BYTES);
        sum += (long) WORDS.get(maps[i], (addresses[i] + counts[i] - 1) & -Long.BYTES);
        sum += (long) WORDS.get(maps[i], SpoolFile.LAST_SEEN_AT);
      }
    }
    prefetched = sum;
  }

  private void copy() {
    for (int i = 0, at = 0; i < maps.length; at += counts[i++]) {
      if (counts[i] > 0) {
        maps[i].get(addresses[i], ahead, at, counts[i]);
      }
    }
  }

  private void loadSpilled() {
    for (int i = 0; i < maps.length; i++) {
      if (counts[i] > 0) {
        spilled[i] = (long) WORDS.get(maps[i], SpoolFile.SPILLED_AT);
      }
    }
  }

  /** As {@link SpoolReader#sighted}, for each spool whose time is not 0. */
  public void sighted(long[] wallMicros) {
    for (int i = 0; i < maps.length; i++) {
      if (wallMicros[i] != 0 && wallMicros[i] > (long) WORDS.get(maps[i], SpoolFile.LAST_SEEN_AT)) {
        WORDS.set(maps[i], SpoolFile.LAST_SEEN_AT, wallMicros[i]);
      }
    }
    VarHandle.releaseFence();
  }
}
