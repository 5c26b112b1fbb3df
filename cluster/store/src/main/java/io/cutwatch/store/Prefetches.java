package io.cutwatch.store;

import io.cutwatch.store.partitions.Partition;
import io.cutwatch.store.partitions.RunStorage;
import io.cutwatch.wire.Placement;
import java.io.UncheckedIOException;
import java.util.Map;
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

  private final Store store;

  /** A fetch that has ended has left its bytes in the mirror's cache. */
  private final Map<Key, CompletableFuture<byte[]>> open = new ConcurrentHashMap<>();

  public Prefetches(Store store) {
    this.store = store;
  }

  /** Does nothing if the bytes are here, or too many fetches are open. */
  @SuppressWarnings("FutureReturnValueIgnored") // The read meets any failure.
  public void start(String run, long history, long offset, int length) {
    if (isHere(run, history, offset, length)) {
      return;
    }
    Key key = new Key(run, history, offset, length);
    synchronized (open) {
      CompletableFuture<byte[]> fetched =
          open.size() >= MAX_OPEN ? null : fetch(run, history, offset, length);
      if (fetched != null) {
        open.put(key, fetched);
        fetched.whenComplete((bytes, failure) -> open.remove(key, fetched));
      }
    }
  }

  /** As {@link Store#fetch}, but it joins the same fetch if that is open. */
  public @Nullable CompletableFuture<byte[]> fetch(
      String run, long history, long offset, int length) {
    CompletableFuture<byte[]> started = open.get(new Key(run, history, offset, length));
    return started != null ? started : store.fetch(run, history, offset, length);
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
