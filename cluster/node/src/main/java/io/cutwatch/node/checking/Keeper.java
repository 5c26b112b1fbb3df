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
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a recent copy of another node's snapshot in a job's workspace, where this node's checker
 * finds it if it has to step in. After the first copy it fetches only the pages that changed. Those
 * lie where the snapshot before has none, so a copy that breaks off leaves that one whole.
 */
final class Keeper implements Agent {
  private static final System.Logger LOG = System.getLogger(Keeper.class.getName());
  private static final long POLL_NANOS = Duration.ofMillis(500).toNanos();
  private static final long RETRY_NANOS = Duration.ofSeconds(2).toNanos();

  /** Enough for a lease to lapse, or tries that keep failing would keep the source from saving. */
  private static final int MAX_RETRY_DOUBLINGS = 4;

  /** It rests for so many times as long as a copy of changes took. */
  private static final int REST_FACTOR = 2;

  private final Job job;
  private final Workspace workspace;
  private final SnapshotSource source;
  private final Scheduler scheduler;

  /** The source's number for the snapshot that was copied last. */
  private long kept;

  private long pagesNumber;
  private volatile @Nullable Copy copy;
  private Lenders.@Nullable Found offered;
  private int failures;
  private volatile boolean stopped;

  private record Copy(
      Lenders.Found of, DiskPageFile pages, StateTransfer transfer, long startNanos) {}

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
    Copy current = copy;
    if (current != null) {
      current.transfer().stop();
    }
  }

  @Override
  public long step(long nowNanos) {
    try {
      if (stopped) {
        endCopy();
        return UNTIL_WOKEN;
      }
      if (copy == null) {
        offered = Lenders.Found.at(source, job, source.offerAfter(job, kept));
        begin(offered, nowNanos);
      }
      Copy current = copy;
      return current == null ? POLL_NANOS : advance(current, nowNanos);
    } catch (IOException | RuntimeException e) {
      failed(e, nowNanos);
      return RETRY_NANOS << Math.min(failures++, MAX_RETRY_DOUBLINGS);
    }
  }

  private synchronized void begin(Lenders.@Nullable Found found, long nowNanos) throws IOException {
    if (found == null || stopped) {
      return;
    }
    requireRoom(found.offer());
    if (found.offer().whole()) {
      kept = 0;
      pagesNumber = workspace.clearForCopy();
    }
    DiskPageFile pages = workspace.pages(pagesNumber);
    copy = new Copy(found, pages, found.transferTo(pages), nowNanos);
  }

  /** The copy must not crowd out history, so it leaves as much of the disk free as it takes. */
  private void requireRoom(Offer offer) throws IOException {
    long bytes = offer.lengths().values().stream().reduce(0L, Long::sum);
    if (workspace.freeBytes() < (offer.whole() ? 2 * bytes : bytes)) {
      kept = 0;
      workspace.erase();
      throw new IOException("the disk is too full for a copy");
    }
  }

  private long advance(Copy current, long nowNanos) throws IOException {
    boolean whole = current.of().offer().whole();
    if (!current.transfer().copySome()) {
      return whole ? scheduler.nanoTime() - nowNanos : 0;
    }
    store(current);
    endCopy();
    return whole ? 0 : REST_FACTOR * (scheduler.nanoTime() - current.startNanos());
  }

  private synchronized void store(Copy done) throws IOException {
    if (!stopped) {
      Manifest theirs = done.of().manifest();
      var ours =
          new Manifest(
              theirs.ledger(), theirs.watchIds(), theirs.state(), pagesNumber, theirs.generation());
      workspace.store(ours);
      kept = done.of().offer().number();
      failures = 0;
      workspace.keepOnly(ours);
      done.pages().shrinkTo(done.of().offer().lengths());
    }
  }

  private void endCopy() throws IOException {
    Copy ended = copy;
    Lenders.Found held = offered;
    copy = null;
    offered = null;
    if (ended != null) {
      ended.pages().close();
    }
    if (held != null) {
      held.endLease().run();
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
