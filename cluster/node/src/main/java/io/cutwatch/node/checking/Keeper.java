package io.cutwatch.node.checking;

import io.cutwatch.node.peers.Job;
import io.cutwatch.node.peers.SnapshotSource;
import io.cutwatch.node.snapshots.DiskPageFile;
import io.cutwatch.node.snapshots.Manifest;
import io.cutwatch.node.snapshots.Offer;
import io.cutwatch.node.snapshots.StateTransfer;
import io.cutwatch.node.snapshots.Workspace;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recent copy of another node's snapshot in a job's workspace, where this node's checker
 * finds it if it has to step in. After the first copy it fetches only the pages that changed. Those
 * lie where the snapshot before has none, so a copy that breaks off leaves that one whole.
 */
final class Keeper implements Agent {
  private static final System.Logger LOG = System.getLogger(Keeper.class.getName());
  private static final long POLL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long RETRY_NANOS = Duration.ofSeconds(2).toNanos();

  /** Enough for a lease to lapse, or tries that keep failing would keep the source from saving. */
  private static final int MAX_RETRY_DOUBLINGS = 4;

  /** It rests for so many times as long as a copy of changes took. */
  private static final int REST_FACTOR = 2;

  /** One sync of everything would hold up the store's syncs, on the same disk. */
  private static final int BYTES_PER_SYNC = 4 << 20;

  private final Job job;
  private final Workspace workspace;
  private final SnapshotSource source;
  private final Scheduler scheduler;

  /** The source's number for the snapshot that was copied last. */
  private long kept;

  private long pagesNumber;
  private @Nullable Copy copy;
  private @Nullable Long lease;
  private int failures;
  private volatile boolean stopped;

  /** A snapshot on its way. Each piece fetches some pages, writes them, and gives their size. */
  private record Copy(
      Offer offer,
      Manifest manifest,
      DiskPageFile pages,
      Iterator<IntSupplier> pieces,
      long startNanos) {}

  Keeper(Job job, Workspace workspace, SnapshotSource source, Scheduler scheduler) {
    this.job = job;
    this.workspace = workspace;
    this.source = source;
    this.scheduler = scheduler;
  }

  /**
   * Afterwards it leaves the workspace alone. This may wait for the disk, but for no other node.
   */
  synchronized void stop() {
    stopped = true;
  }

  @Override
  public long step(long nowNanos) {
    try {
      if (stopped) {
        endCopy();
        return UNTIL_WOKEN;
      }
      if (copy == null) {
        begin(source.offerAfter(job, kept), nowNanos);
      }
      return copy == null ? POLL_NANOS : advance(copy, nowNanos);
    } catch (IOException | RuntimeException e) {
      failed(e, nowNanos);
      return RETRY_NANOS << Math.min(failures++, MAX_RETRY_DOUBLINGS);
    }
  }

  private synchronized void begin(Offer offer, long nowNanos) throws IOException {
    Manifest theirs = offer.manifest();
    lease = theirs == null ? null : offer.lease();
    if (theirs == null || stopped) {
      return;
    }
    requireRoom(offer);
    Integer changes = offer.changes();
    if (changes == null) {
      kept = 0;
      pagesNumber = workspace.clearForCopy();
    }
    DiskPageFile pages = workspace.pages(pagesNumber);
    List<IntSupplier> pieces = new ArrayList<>();
    if (changes == null) {
      for (long at : StateTransfer.chunksOf(offer.lengths())) {
        pieces.add(
            () ->
                write(
                    source.chunk(job, offer.lease(), theirs.pages(), at),
                    bytes -> pages.write(at, ByteBuffer.wrap(bytes))));
      }
    } else {
      for (int batch : IntStream.range(0, changes).toArray()) {
        pieces.add(
            () -> write(source.changes(job, offer.lease(), theirs.pages(), batch), pages::apply));
      }
    }
    var ours = new Manifest(theirs.ledger(), theirs.watchIds(), theirs.state(), pagesNumber);
    copy = new Copy(offer, ours, pages, pieces.iterator(), nowNanos);
  }

  /** The copy must not crowd out history, so it leaves as much of the disk free as it takes. */
  private void requireRoom(Offer offer) throws IOException {
    long bytes = offer.lengths().values().stream().reduce(0L, Long::sum);
    if (workspace.freeBytes() < (offer.changes() == null ? 2 * bytes : bytes)) {
      kept = 0;
      workspace.erase();
      throw new IOException("the disk is too full for a copy");
    }
  }

  private synchronized int write(byte[] fetched, Consumer<byte[]> writer) {
    if (fetched.length == 0 || stopped) {
      throw new IllegalStateException("the copy was called off");
    }
    writer.accept(fetched);
    return fetched.length;
  }

  private long advance(Copy current, long nowNanos) throws IOException {
    for (long bytes = 0; bytes < BYTES_PER_SYNC && current.pieces().hasNext(); ) {
      bytes += current.pieces().next().getAsInt();
    }
    current.pages().sync();
    boolean whole = current.offer().changes() == null;
    if (current.pieces().hasNext()) {
      return whole ? scheduler.nanoTime() - nowNanos : 0;
    }
    store(current);
    endCopy();
    return whole ? 0 : REST_FACTOR * (scheduler.nanoTime() - current.startNanos());
  }

  private synchronized void store(Copy whole) throws IOException {
    if (!stopped) {
      workspace.store(whole.manifest());
      kept = whole.offer().number();
      failures = 0;
      workspace.keepOnly(whole.manifest());
      whole.pages().shrinkTo(whole.offer().lengths());
    }
  }

  private void endCopy() throws IOException {
    Copy ended = copy;
    Long held = lease;
    copy = null;
    lease = null;
    if (ended != null) {
      ended.pages().close();
    }
    if (held != null) {
      source.endLease(job, held);
    }
  }

  /** The copy is a cache, so no failure matters much. */
  @Override
  public void failed(Throwable cause, long nowNanos) {
    try {
      endCopy();
    } catch (IOException | RuntimeException e) {
      cause.addSuppressed(e);
    }
    LOG.log(Level.DEBUG, () -> "Cannot keep a snapshot of " + job.describe(), cause);
  }
}
