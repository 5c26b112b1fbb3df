package io.cutwatch.store;

import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.wire.Placement;
import java.io.UncheckedIOException;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from other stores that start before their reads. With one round trip at a time, a checker
 * would read a backlog of many histories more slowly than it grows. Thread-safe.
 */
public final class Prefetches {
  private record Key(String run, long history, long offset, int length) {}

  /** This leaves a peer room for the reads that wait. */
  public static final int MAX_OPEN = FollowerSession.MAX_OPEN_FETCHES / 2;

  private static final int MAX_QUEUED = 1 << 16;

  private final Store store;

  /** They start when a caller next comes, so that the store's thread has no part in it. */
  private final Set<Key> queued = new LinkedHashSet<>();

  /** A fetch that has ended has left its bytes in the mirror's cache. */
  private final Map<Key, CompletableFuture<byte[]>> open = new ConcurrentHashMap<>();

  public Prefetches(Store store) {
    this.store = store;
  }

  /** Does nothing if the bytes are here. If too many fetches are open, this one queues. */
  public void start(String run, long history, long offset, int length) {
    var key = new Key(run, history, offset, length);
    if (isHere(key)) {
      return;
    }
    synchronized (queued) {
      if (queued.size() < MAX_QUEUED) {
        queued.add(key);
      }
      startQueued();
    }
  }

  /** As {@link Store#fetch}, but it joins the same fetch if that is open. */
  public @Nullable CompletableFuture<byte[]> fetch(
      String run, long history, long offset, int length) {
    var key = new Key(run, history, offset, length);
    synchronized (queued) {
      startQueued();
      queued.remove(key);
    }
    return join(key);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The read meets any failure.
  private void startQueued() {
    for (var each = queued.iterator(); each.hasNext() && open.size() < MAX_OPEN; ) {
      Key key = each.next();
      each.remove();
      CompletableFuture<byte[]> fetched = isHere(key) ? null : join(key);
      if (fetched != null) {
        open.put(key, fetched);
        fetched.whenComplete((bytes, failure) -> open.remove(key, fetched));
      }
    }
  }

  private @Nullable CompletableFuture<byte[]> join(Key key) {
    CompletableFuture<byte[]> started = open.get(key);
    return started != null ? started : store.fetch(key.run, key.history, key.offset, key.length);
  }

  private boolean isHere(Key key) {
    return isHere(key.run, key.history, key.offset, key.length);
  }

  private boolean isHere(String run, long history, long offset, int length) {
    RunStorage storage = store.catalog.run(run);
    Partition partition =
        storage == null ? null : storage.partitions.get(Placement.groupOf(history));
    if (partition != null && partition.coverage.firstMissing(history, offset) >= offset + length) {
      return true;
    }
    try {
      store.read(run, history, offset, new byte[length], length);
      return true;
    } catch (UncheckedIOException notHere) {
      return false;
    }
  }
}
