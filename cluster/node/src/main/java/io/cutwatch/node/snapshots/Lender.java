package io.cutwatch.node.snapshots;

import io.cutwatch.node.snapshots.PageSet.Extent;
import io.cutwatch.os.Daemons;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores a job's snapshots, and gives another node's {@link StateTransfer} the pages that it lacks.
 * While a lease runs, the checker reuses no page of an older snapshot, and stores a new one only
 * for another transfer. So a transfer may take any time. Thread-safe.
 */
public final class Lender {
  /** How long an offer waits for a fresh snapshot, since the other node must catch up from it. */
  public static final Duration PATIENCE = Duration.ofSeconds(2);

  private static final byte[] NOTHING = {};

  /** Each read renews it. */
  private static final long LEASE_NANOS = Duration.ofSeconds(15).toNanos();

  private static final class Lease {
    long endNanos;
    volatile LongFunction<byte[]> chunks = offset -> NOTHING;
  }

  private final Workspace workspace;
  private final LongSupplier nanoTime;
  private final Runnable wake;

  /** Keeps the stored snapshot and its number in step. The checker never waits for it. */
  private final Object manifestLock = new Object();

  private final Map<Long, Lease> leases = new HashMap<>();

  /** What was written between the last two snapshots; null if that is not known. */
  private @Nullable PageSet changed;

  /** Null if the checker does not go on from the stored snapshot. */
  private @Nullable PageSet written = new PageSet();

  private volatile @Nullable CompletableFuture<Boolean> wanted;
  private volatile boolean keeperWaits;
  private volatile long changedBytes;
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
      var lease = new Lease();
      long name = grant(lease);
      Manifest manifest = load();
      if (manifest == null) {
        return Offer.NONE;
      }
      DiskPageFile pages = workspace.pages(manifest.pages());
      Map<Integer, Long> lengths = pages.lengths();
      PageSet changes = changesAfter(kept);
      Map<Long, List<Extent>> chunks =
          (changes == null ? PageSet.whole(lengths) : changes).chunks();
      lease.chunks =
          offset -> chunks.containsKey(offset) ? pages.pack(chunks.get(offset)) : NOTHING;
      return new Offer(
          manifest, name, lengths, number, List.copyOf(chunks.keySet()), changes == null);
    }
  }

  private @Nullable Manifest load() {
    try {
      return workspace.load();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Any snapshot after the next may lie where the kept one does, and so must be copied whole. */
  private synchronized @Nullable PageSet changesAfter(long kept) {
    return kept + 1 == number ? changed : null;
  }

  private synchronized long grant(Lease lease) {
    leases.put(++lastLease, lease);
    renew(lastLease);
    return lastLease;
  }

  private synchronized @Nullable Lease renew(long name) {
    Lease lease = leases.get(name);
    if (lease != null) {
      lease.endNanos = nanoTime.getAsLong() + LEASE_NANOS;
    }
    return lease;
  }

  /** One of an offer's chunks; or nothing, if its lease has ended. */
  public byte[] chunk(long lease, long offset) {
    Lease held = renew(lease);
    byte[] bytes = held == null ? NOTHING : held.chunks.apply(offset);
    return renew(lease) == null ? NOTHING : bytes;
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

  /** How much a keeper had to fetch of the last snapshot, if it had the one before. */
  public long changedBytes() {
    return changedBytes;
  }

  public synchronized boolean isLeased() {
    long nowNanos = nanoTime.getAsLong();
    return leases.values().stream().anyMatch(lease -> nowNanos - lease.endNanos < 0);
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
    changedBytes = changed == null ? 0 : changed.bytes();
    written = new PageSet();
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
