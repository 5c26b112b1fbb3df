package io.cutwatch.node.snapshots;

import io.cutwatch.checker.PageFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * A page file that is still being copied from another node. A checker can use it at once: what it
 * touches is fetched first, and {@link #copyTheRest} fetches the rest. So the time to get level
 * does not depend on the snapshot's size. Thread-safe.
 */
public final class StateTransfer implements PageFile {
  static final int CHUNK_BYTES = 256 << 10;

  /** One sync of everything would hold up the store's syncs, on the same disk. */
  private static final int CHUNKS_PER_SYNC = 32;

  private static final int TRIES = 3;
  private static final long NONE = -1;

  /** The lender no longer serves the snapshot. That is no fault of the checker. */
  public static final class BrokenException extends UncheckedIOException {
    private static final long serialVersionUID = 1L;

    BrokenException(RuntimeException cause) {
      super("a state transfer broke off: " + cause.getMessage(), new IOException(cause));
    }
  }

  private final PageFile local;
  private final LongFunction<byte[]> lender;

  /** By part, the chunks that have yet to come. No set is empty. */
  private final Map<Integer, BitSet> missing = new HashMap<>();

  private volatile boolean complete;
  private volatile boolean stopped;

  /** {@code lender} gives the {@link Lender#chunk} at an offset. */
  public StateTransfer(PageFile local, Map<Integer, Long> lengths, LongFunction<byte[]> lender) {
    this.local = local;
    this.lender = lender;
    for (long offset : chunksOf(lengths)) {
      missing.computeIfAbsent(PageFile.partOf(offset), part -> new BitSet()).set(chunkOf(offset));
    }
    forgetWholeParts();
  }

  /** The offset of each chunk of a page file whose parts have these lengths. */
  public static long[] chunksOf(Map<Integer, Long> lengths) {
    return lengths.entrySet().stream()
        .flatMapToLong(
            part ->
                LongStream.iterate(0, at -> at < part.getValue(), at -> at + CHUNK_BYTES)
                    .map(at -> PageFile.startOf(part.getKey()) + at))
        .toArray();
  }

  /** Returns once every chunk is here, or soon after {@link #stop}. */
  public void copyTheRest() {
    while (!complete && !stopped) {
      copySome();
    }
  }

  public void stop() {
    stopped = true;
  }

  /** Copies and syncs a few chunks, the last of a part first, since those are the newest. */
  private void copySome() {
    long offset = lastMissing();
    for (int left = CHUNKS_PER_SYNC; left > 0 && offset != NONE; left--, offset = lastMissing()) {
      fetch(offset);
    }
    local.sync();
  }

  private synchronized long lastMissing() {
    return missing.entrySet().stream()
        .mapToLong(p -> PageFile.startOf(p.getKey()) + (p.getValue().length() - 1L) * CHUNK_BYTES)
        .findFirst()
        .orElse(NONE);
  }

  private void fetch(long offset) {
    long start = offset - offset % CHUNK_BYTES;
    for (int tries = 1; !complete && isMissing(start); tries++) {
      byte[] chunk;
      try {
        chunk = lender.apply(start);
      } catch (RuntimeException e) {
        if (tries == TRIES) {
          throw new BrokenException(e);
        }
        continue;
      }
      if (chunk.length != CHUNK_BYTES) {
        throw new BrokenException(new IllegalStateException("its lease has ended"));
      }
      accept(start, chunk);
    }
  }

  private synchronized boolean isMissing(long start) {
    BitSet chunks = missing.get(PageFile.partOf(start));
    return chunks != null && chunks.get(chunkOf(start));
  }

  /** Another thread may have fetched the chunk meanwhile, and then changed it. */
  private synchronized void accept(long start, byte[] chunk) {
    if (isMissing(start)) {
      local.write(start, ByteBuffer.wrap(chunk));
      missing.getOrDefault(PageFile.partOf(start), new BitSet()).clear(chunkOf(start));
      forgetWholeParts();
    }
  }

  private static int chunkOf(long offset) {
    return (int) ((offset - PageFile.startOf(PageFile.partOf(offset))) / CHUNK_BYTES);
  }

  private void forgetWholeParts() {
    missing.values().removeIf(BitSet::isEmpty);
    complete = missing.isEmpty();
  }

  @Override
  public void read(long offset, ByteBuffer into) {
    fetch(offset);
    local.read(offset, into);
  }

  @Override
  public void write(long offset, ByteBuffer from) {
    fetch(offset);
    local.write(offset, from);
  }

  @Override
  public void sync() {
    local.sync();
  }

  @Override
  public synchronized void keepOnly(IntPredicate parts) {
    missing.keySet().removeIf(part -> !parts.test(part));
    forgetWholeParts();
    local.keepOnly(parts);
  }

  /** That follows a snapshot, and so the end of the transfer. */
  @Override
  public void truncate(long offset) {
    local.truncate(offset);
  }
}
