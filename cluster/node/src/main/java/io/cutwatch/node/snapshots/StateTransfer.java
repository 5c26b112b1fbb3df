package io.cutwatch.node.snapshots;

import io.cutwatch.checker.PageFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;

/**
 * Copies the chunks of an {@link Offer} from another node. Thread-safe.
 *
 * <p>If the offer is whole, a checker can use this as its page file at once: what it touches is
 * fetched first. So the time to get level does not depend on the snapshot's size.
 */
public final class StateTransfer implements PageFile {
  /** One sync of everything would hold up the store's syncs, on the same disk. */
  private static final int CHUNKS_PER_SYNC = 16;

  private static final int TRIES = 3;

  /** The lender no longer serves the snapshot. That is no fault of the checker. */
  public static final class BrokenException extends UncheckedIOException {
    private static final long serialVersionUID = 1L;

    BrokenException(RuntimeException cause) {
      super("a state transfer broke off: " + cause.getMessage(), new IOException(cause));
    }
  }

  private final DiskPageFile local;
  private final LongFunction<byte[]> lender;
  private final NavigableSet<Long> missing;
  private volatile boolean complete;
  private boolean stopped;

  /** {@code lender} gives the {@link Lender#chunk} at an offset. */
  public StateTransfer(DiskPageFile local, List<Long> chunks, LongFunction<byte[]> lender) {
    this.local = local;
    this.lender = lender;
    missing = new TreeSet<>(chunks);
    complete = missing.isEmpty();
  }

  /** Returns once every chunk is here. It throws soon after {@link #stop}. */
  public void copyTheRest() {
    while (!complete) {
      copySome();
    }
  }

  /** Copies and syncs a few chunks, and returns whether all are here. */
  public boolean copySome() {
    for (int left = CHUNKS_PER_SYNC; left > 0; left--) {
      newestMissing().ifPresent(this::fetch);
    }
    local.sync();
    return complete;
  }

  /** Afterwards it writes no chunk. This may wait for the disk, but for no other node. */
  public synchronized void stop() {
    stopped = true;
  }

  private synchronized Optional<Long> newestMissing() {
    return Optional.ofNullable(missing.floor(Long.MAX_VALUE));
  }

  private void fetch(long start) {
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
      accept(start, chunk);
    }
  }

  private synchronized boolean isMissing(long start) {
    return missing.contains(start);
  }

  /** Another thread may have fetched the chunk meanwhile, and then changed it. */
  private synchronized void accept(long start, byte[] chunk) {
    if (chunk.length == 0 || stopped) {
      throw new BrokenException(new IllegalStateException("its lease has ended"));
    }
    if (isMissing(start)) {
      local.unpack(chunk);
      missing.remove(start);
      complete = missing.isEmpty();
    }
  }

  @Override
  public void read(long offset, ByteBuffer into) {
    fetch(offset - offset % PageSet.CHUNK_BYTES);
    local.read(offset, into);
  }

  @Override
  public void write(long offset, ByteBuffer from) {
    fetch(offset - offset % PageSet.CHUNK_BYTES);
    local.write(offset, from);
  }

  @Override
  public void sync() {
    local.sync();
  }

  @Override
  public synchronized void keepOnly(IntPredicate parts) {
    missing.removeIf(start -> !parts.test(PageFile.partOf(start)));
    complete = missing.isEmpty();
    local.keepOnly(parts);
  }

  /** That follows a snapshot, and so the end of the transfer. */
  @Override
  public void truncate(long offset) {
    local.truncate(offset);
  }
}
