package io.cutwatch.store;

import io.cutwatch.store.mirror.Mirror;
import io.cutwatch.store.partitions.RunStorage;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Fetches from other stores that start before their reads. With one round trip at a time, a checker
 * would read a backlog of many histories more slowly than it grows. Thread-safe.
 */
public final class Prefetches {
  private record Key(String run, long history, long offset, int length) {}

  /** A read that was not announced may wait behind so much. */
  public static final int MAX_OPEN_BYTES = 4 << 20;

  private static final int MAX_QUEUED = 1 << 16;

  private final Store store;

  /** They start when a caller next comes, so that the store's thread has no part in it. */
  private final Set<Key> queued = new LinkedHashSet<>();

  /** A fetch that has ended has left its bytes in the mirror's cache. */
  private final Map<Key, CompletableFuture<byte[]>> open = new ConcurrentHashMap<>();

  private final AtomicLong openBytes = new AtomicLong();

  public Prefetches(Store store) {
    this.store = store;
  }

  /** Does nothing if the bytes are here. If too many fetches are open, this one queues. */
  public void start(String run, long history, long offset, int length) {
    var key = new Key(run, history, offset, length);
    if (mirrorThatLacks(key) == null) {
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
    for (var each = queued.iterator(); each.hasNext() && openBytes.get() < MAX_OPEN_BYTES; ) {
      Key key = each.next();
      each.remove();
      Mirror mirror = open.containsKey(key) ? null : mirrorThatLacks(key);
      CompletableFuture<byte[]> fetched = mirror == null ? null : join(key);
      if (mirror != null && fetched != null) {
        int bytes = Math.max(key.length, mirror.readAheadBytes());
        open.put(key, fetched);
        openBytes.addAndGet(bytes);
        fetched.whenComplete(
            (result, failure) -> {
              open.remove(key);
              openBytes.addAndGet(-bytes);
            });
      }
    }
  }

  private @Nullable CompletableFuture<byte[]> join(Key key) {
    CompletableFuture<byte[]> started = open.get(key);
    return started != null ? started : store.fetch(key.run, key.history, key.offset, key.length);
  }

  private @Nullable Mirror mirrorThatLacks(Key key) {
    RunStorage run = store.catalog.run(key.run);
    return run == null || run.has(key.history, key.offset, key.length) ? null : run.mirror;
  }
}
