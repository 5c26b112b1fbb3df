package io.cutwatch.node.snapshots;

import io.cutwatch.node.snapshots.ChangedPages.Extent;
import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores a job's snapshots, and gives them to other nodes: whole to a {@link StateTransfer}, and as
 * changes to a keeper. While a lease runs, the checker reuses no page of an older snapshot, and
 * stores a new one only for another transfer. So a transfer may take any time. Thread-safe.
 */
public final class Lender {
  /** How long an offer waits for a fresh snapshot, since the other node must catch up from it. */
  public static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Each read renews it. */
  private static final long LEASE_NANOS = Duration.ofSeconds(15).toNanos();

  private record Lease(long endNanos, List<List<Extent>> changes) {}

  private final Workspace workspace;
  private final LongSupplier nanoTime;
  private final Runnable wake;

  /** Keeps the stored snapshot and its number in step. The checker never waits for it. */
  private final Object manifestLock = new Object();

  private final Map<Long, Lease> leases = new HashMap<>();

  /** What was written between the last two snapshots; null if that is not known. */
  private @Nullable ChangedPages changed;

  /** Null if the checker does not go on from the stored snapshot. */
  private @Nullable ChangedPages written = new ChangedPages();

  private volatile @Nullable CompletableFuture<Boolean> wanted;
  private volatile boolean keeperWaits;
  private long lastLease;
  private long number;

  /** {@code firstNumber} must be above any that an earlier lender gave for this workspace. */
  public Lender(Workspace workspace, long firstNumber, LongSupplier nanoTime, Runnable wake) {
    this.workspace = workspace;
    this.nanoTime = nanoTime;
    this.wake = wake;
    lastLease = firstNumber;
    number = firstNumber;
  }

  /** A fresh snapshot, if one can be had in time. */
  public CompletableFuture<Offer> offer() {
    CompletableFuture<Boolean> fresh = want();
    wake.run();
    return fresh
        .copy()
        .completeOnTimeout(false, PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
        .thenCompose(isFresh -> isFresh ? CompletableFuture.completedFuture(latest(0)) : stale());
  }

  /** The disk may have stalled, and all of the JVM's timeouts share the thread that calls this. */
  private CompletableFuture<Offer> stale() {
    return CompletableFuture.supplyAsync(() -> latest(0), task -> Daemons.start("offer", task));
  }

  /** For a keeper that has the snapshot with this number: the stored one, if that is another. */
  public Offer offerAfter(long kept) {
    Offer offer = latest(kept);
    keeperWaits = offer.manifest() == null;
    return offer;
  }

  private synchronized CompletableFuture<Boolean> want() {
    CompletableFuture<Boolean> asked = wanted;
    wanted = asked = asked == null ? new CompletableFuture<>() : asked;
    return asked;
  }

  private Offer latest(long kept) {
    synchronized (manifestLock) {
      if (kept == number || !workspace.hasSnapshot()) {
        return Offer.NONE;
      }
      List<List<Extent>> batches = changesAfter(kept);
      long lease = grant(batches == null ? List.of() : batches);
      try {
        Manifest manifest = workspace.load();
        Integer count = batches == null ? null : batches.size();
        return manifest == null
            ? Offer.NONE
            : new Offer(
                manifest, lease, workspace.pages(manifest.pages()).lengths(), number, count);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Any snapshot after the next may lie where the kept one does, and so must be copied whole. */
  private synchronized @Nullable List<List<Extent>> changesAfter(long kept) {
    return kept + 1 == number && changed != null ? changed.batches() : null;
  }

  private synchronized long grant(List<List<Extent>> batches) {
    leases.put(++lastLease, new Lease(nanoTime.getAsLong() + LEASE_NANOS, batches));
    return lastLease;
  }

  private synchronized @Nullable Lease renew(long lease) {
    return leases.computeIfPresent(
        lease, (same, old) -> new Lease(nanoTime.getAsLong() + LEASE_NANOS, old.changes()));
  }

  /** One chunk of an offer's pages; or nothing, if its lease has ended. */
  public byte[] chunk(long lease, long pages, long offset) {
    return readUnder(lease, held -> workspace.pages(pages).peek(offset, StateTransfer.CHUNK_BYTES));
  }

  /** One batch of an offer's changes, for {@link DiskPageFile#apply}; or nothing, as above. */
  public byte[] changes(long lease, long pages, int batch) {
    return readUnder(lease, held -> workspace.pages(pages).pack(held.changes().get(batch)));
  }

  private byte[] readUnder(long lease, Function<Lease, byte[]> read) {
    Lease held = renew(lease);
    byte[] bytes = held == null ? new byte[0] : read.apply(held);
    return renew(lease) == null ? new byte[0] : bytes;
  }

  public synchronized void endLease(long lease) {
    leases.remove(lease);
  }

  /** For the checker: whether to take a snapshot now. */
  public boolean wantsSnapshot() {
    return wanted != null;
  }

  /** Whether a keeper has the stored snapshot, and would take another. */
  public boolean keeperWaits() {
    return keeperWaits;
  }

  public synchronized boolean isLeased() {
    long nowNanos = nanoTime.getAsLong();
    return leases.values().stream().anyMatch(lease -> nowNanos - lease.endNanos() < 0);
  }

  /** The checker has written to its page file. */
  public synchronized void wrote(long offset, int length) {
    if (written != null) {
      written.add(offset, length);
    }
  }

  public void store(Manifest manifest) throws IOException {
    synchronized (manifestLock) {
      try {
        workspace.store(manifest);
      } finally {
        // Even a write that failed may have replaced the file.
        countSnapshot();
      }
    }
  }

  private synchronized void countSnapshot() {
    changed = written;
    written = new ChangedPages();
    keeperWaits = false;
    number++;
  }

  /** On the checker's thread, after {@link #store}. Returns whether older pages may be reused. */
  public boolean stored() {
    CompletableFuture<Boolean> asked;
    boolean free;
    synchronized (this) {
      asked = wanted;
      wanted = null;
      free = !isLeased();
      if (free) {
        leases.clear();
      }
    }
    if (asked != null) {
      asked.complete(true);
    }
    return free;
  }

  /** The checker is about to go on from its stored snapshot, or to drop it. */
  public synchronized void revoke() {
    leases.clear();
  }

  /** The next snapshot will be in another page file than the stored one. */
  public synchronized void startOver() {
    written = null;
  }
}
