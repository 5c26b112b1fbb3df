package io.cutwatch.probe.spool;

import io.cutwatch.probe.internal.Tail;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;

/**
 * Looks at many spools at once. The first load from a spool's header or bytes misses the cache and
 * the TLB, and the processor overlaps such misses only in loops as short as these. Not thread-safe.
 */
public final class SpoolScan {
  private static final VarHandle WORDS =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final SpoolReader[] readers;
  private final ByteBuffer[] maps;
  private final long[] lengths;
  private final int[] addresses;

  /** Written so that the compiler keeps the loads of {@link #prefetch}. */
  @SuppressWarnings("unused")
  private long loaded;

  public SpoolScan(List<SpoolReader> spools) {
    readers = spools.toArray(SpoolReader[]::new);
    maps = Arrays.stream(readers).map(SpoolReader::map).toArray(ByteBuffer[]::new);
    lengths = new long[readers.length];
    addresses = new int[readers.length];
  }

  /** Each spool's {@link SpoolReader#length}, in an array that the next call uses again. */
  public long[] lengths() {
    for (int i = 0; i < maps.length; i++) {
      lengths[i] = (long) WORDS.get(maps[i], Tail.COMMIT_AT) >>> 1;
    }
    VarHandle.acquireFence();
    return lengths;
  }

  /** Brings into the cache what shipping the growth up to the last {@link #lengths} will touch. */
  public void prefetch() {
    for (int i = 0; i < readers.length; i++) {
      addresses[i] = readers[i].noteLength(lengths[i]);
    }
    long sum = 0;
    for (int i = 0; i < maps.length; i++) {
      if (addresses[i] != SpoolReader.NO_ADDRESS) {
        sum += (long) WORDS.get(maps[i], addresses[i]);
        sum += (long) WORDS.get(maps[i], SpoolFile.LAST_SEEN_AT);
      }
    }
    loaded = sum;
  }
}
