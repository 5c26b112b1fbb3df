package io.cutwatch.node.snapshots;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The giving end of a {@link StateTransfer}. While a lease runs, the checker reuses no page of an
 * older snapshot, and stores a new one only for another transfer. So a transfer may take any time.
 * Thread-safe.
 */
public final class Donor {
  /** How long an offer waits for a fresh snapshot, since the other node must catch up from it. */
  public static final Duration PATIENCE = Duration.ofSeconds(2);

  /** Each read renews it. */
  private static final long LEASE_NANOS = Duration.ofSeconds(15).toNanos();

  private final Workspace workspace;
  private final LongSupplier nanoTime;
  private final Runnable wake;
  private volatile @Nullable CompletableFuture<Boolean> wanted;

  /** Changes whenever pages of a snapshot that was offered may be reused. */
  private long lease;

  private long leaseEndNanos;

  /** {@code firstLease} must be above any that an earlier donor gave for this workspace. */
  public Donor(Workspace workspace, long firstLease, LongSupplier nanoTime, Runnable wake) {
    this.workspace = workspace;
    this.nanoTime = nanoTime;
    this.wake = wake;
    lease = firstLease;
    leaseEndNanos = nanoTime.getAsLong();
  }

  public CompletableFuture<Offer> offer() {
    CompletableFuture<Boolean> fresh = want();
    wake.run();
    return fresh
        .copy()
        .completeOnTimeout(false, PATIENCE.toNanos(), TimeUnit.NANOSECONDS)
        .thenApply(isFresh -> latest());
  }

  private synchronized CompletableFuture<Boolean> want() {
    CompletableFuture<Boolean> asked = wanted;
    wanted = asked = asked == null ? new CompletableFuture<>() : asked;
    return asked;
  }

  private Offer latest() {
    long given = renew();
    try {
      Manifest manifest = workspace.load();
      return manifest == null
          ? Offer.NONE
          : new Offer(manifest, given, workspace.pages(manifest.pages()).lengths());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private synchronized long renew() {
    leaseEndNanos = nanoTime.getAsLong() + LEASE_NANOS;
    return lease;
  }

  /** One chunk of an offer's pages; or nothing, if its lease has ended. */
  public byte[] chunk(long offeredLease, long pages, long offset) {
    if (renew() != offeredLease) {
      return new byte[0];
    }
    byte[] chunk = workspace.pages(pages).peek(offset, StateTransfer.CHUNK_BYTES);
    return renew() == offeredLease ? chunk : new byte[0];
  }

  /** For the checker: whether to take a snapshot now. */
  public boolean wantsSnapshot() {
    return wanted != null;
  }

  public synchronized boolean isLeased() {
    return nanoTime.getAsLong() - leaseEndNanos < 0;
  }

  /** A snapshot has been stored. Returns whether the pages of older ones may be reused. */
  public boolean stored() {
    CompletableFuture<Boolean> asked;
    boolean free;
    synchronized (this) {
      asked = wanted;
      wanted = null;
      free = !isLeased();
      lease += free ? 1 : 0;
    }
    if (asked != null) {
      asked.complete(true);
    }
    return free;
  }

  /** The checker is about to go on from its stored snapshot, or to drop it. */
  public synchronized void revoke() {
    lease++;
  }
}
