package io.cutwatch.store.bytes;

import io.cutwatch.wire.Page;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;

/**
 * Confirmed bytes that are only in memory. Pages queue up whole, and are transposed many at a time.
 * Thread-safe, and {@link #add} never waits.
 */
public final class RecentBytes {
  private final BlockPool pool;
  private final @Nullable Coverage coverage;
  private final Queue<Page> queued = new ConcurrentLinkedQueue<>();
  private final AtomicLong bytes = new AtomicLong();

  /** Readers take this, and not the monitor, which is held for a whole transposition. */
  private final ReadWriteLock tables = new ReentrantReadWriteLock(true);

  private Memtable active;
  private @Nullable Memtable frozen;

  /** The coverage, if any, hears of the bytes as they are transposed. */
  public RecentBytes(BlockPool pool, @Nullable Coverage coverage) {
    this.pool = pool;
    this.coverage = coverage;
    active = new Memtable(pool);
  }

  public void add(Page page) {
    bytes.addAndGet(page.length());
    queued.add(page);
  }

  public boolean hasQueue() {
    return !queued.isEmpty();
  }

  public long bytes() {
    return bytes.get();
  }

  public synchronized void transpose() {
    List<Page> pages = new ArrayList<>();
    long before = active.size();
    for (Page page = queued.poll(); page != null; page = queued.poll()) {
      pages.add(page);
      before += page.length();
    }
    if (!pages.isEmpty()) {
      active.add(pages, coverage, tables.writeLock());
      bytes.addAndGet(active.size() - before);
    }
  }

  /** Reads from what has been transposed. */
  public void read(Read read) {
    tables.readLock().lock();
    try {
      active.read(read);
      if (frozen != null) {
        frozen.read(read);
      }
    } finally {
      tables.readLock().unlock();
    }
  }

  /** Sets aside all that it has, which stays readable until {@link #dropFrozen}. */
  public synchronized Memtable freeze() {
    if (frozen != null) {
      throw new IllegalStateException("the last frozen bytes are still here");
    }
    transpose();
    Memtable full = active;
    replaceTables(new Memtable(pool), full);
    return full;
  }

  private void replaceTables(Memtable nextActive, @Nullable Memtable nextFrozen) {
    tables.writeLock().lock();
    try {
      active = nextActive;
      frozen = nextFrozen;
    } finally {
      tables.writeLock().unlock();
    }
  }

  public synchronized @Nullable Memtable frozen() {
    return frozen;
  }

  public synchronized void dropFrozen() {
    Memtable dropped = frozen;
    if (dropped != null) {
      replaceTables(active, null);
      bytes.addAndGet(-dropped.size());
      dropped.free();
    }
  }

  public synchronized void cover(Coverage into) {
    active.cover(into);
    if (frozen != null) {
      frozen.cover(into);
    }
  }
}
