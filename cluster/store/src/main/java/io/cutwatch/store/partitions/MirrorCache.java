package io.cutwatch.store.partitions;

import io.cutwatch.store.bytes.BlockPool;
import io.cutwatch.store.bytes.Memtable;
import io.cutwatch.store.bytes.Read;
import io.cutwatch.store.bytes.RecentBytes;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.mirror.Mirror;
import io.cutwatch.wire.Page;
import io.cutwatch.wire.PageCursor;
import io.cutwatch.wire.Placement;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that other stores have sent to a mirror, as pages or for reads. It is in memory, in an older
 * and a newer half, and each half then goes to the {@link FetchedBytes}. Each group's bytes are
 * apart, or every read would wait for the transposing of the whole run. For the store's thread,
 * except where noted.
 */
public final class MirrorCache {
  private static final long MAX_HALF_BYTES = Runtime.getRuntime().maxMemory() / 32;
  private static final long MAX_HALF_MILLIS = 20_000;

  /** With less, a file's directory would take too much of the heap. */
  private static final int BLOCKS_PER_HISTORY = 2;

  /** While the disk is slow, so many halves' worth may wait for it. Any more is left out. */
  private static final int MOST_HALVES = 4;

  private final RunStorage run;
  private final FetchedBytes fetched;
  private final StoreLimits limits;
  private final List<RecentBytes> byGroup;
  private volatile long olderBytes;
  private long ageAtMillis = Long.MAX_VALUE;
  private boolean aging;
  private boolean full;

  public MirrorCache(RunStorage run, BlockPool pool, FetchedBytes fetched, StoreLimits limits) {
    this.run = run;
    this.fetched = fetched;
    this.limits = limits;
    byGroup = Stream.generate(() -> new RecentBytes(pool, null)).limit(Placement.GROUPS).toList();
  }

  /** Takes a page, all of whose pieces are of one group. */
  public void add(Page page) {
    var piece = new PageCursor(page);
    if (!full && piece.next()) {
      of(piece.history()).add(page);
    }
  }

  /** In memory. */
  public long bytes() {
    return byGroup.stream().mapToLong(RecentBytes::bytes).sum();
  }

  /** Fills in what it has. Any thread may call this. */
  void read(Read read) {
    // Bytes move from memory to the disk, so in this order none is missed.
    RecentBytes recent = of(read.history);
    recent.read(read);
    fetched.read(run, read);
    if (!read.isDone()) {
      recent.transpose();
      recent.read(read);
    }
  }

  /** Any thread may call this. */
  public void transpose() {
    byGroup.stream().filter(RecentBytes::hasQueue).forEach(RecentBytes::transpose);
  }

  /** Call while it has bytes. It may begin a new half. */
  public void tick(long nowMillis) {
    Mirror mirror = run.mirror;
    int histories = mirror == null ? 0 : mirror.coverage.size();
    long wanted = (long) BLOCKS_PER_HISTORY * limits.blockBytes() * histories;
    long halfBytes = Math.max(limits.minLogBytes(), Math.min(MAX_HALF_BYTES, wanted));
    long bytes = bytes();
    full = aging && bytes > MOST_HALVES * halfBytes;
    ageAtMillis = Math.min(ageAtMillis, nowMillis + MAX_HALF_MILLIS);
    if (!aging && (bytes - olderBytes > halfBytes || nowMillis >= ageAtMillis)) {
      aging = true;
      ageAtMillis = Long.MAX_VALUE;
      fetched.keep(run, this::age, () -> aging = false);
    }
  }

  /** Drops the older half, and returns the newer, which takes its place. */
  private List<Memtable> age() {
    byGroup.forEach(RecentBytes::dropFrozen);
    List<Memtable> older = byGroup.stream().map(RecentBytes::freeze).toList();
    olderBytes = older.stream().mapToLong(Memtable::size).sum();
    return older;
  }

  private RecentBytes of(long history) {
    return byGroup.get(Placement.groupOf(history));
  }
}
