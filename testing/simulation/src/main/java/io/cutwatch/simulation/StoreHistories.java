package io.cutwatch.simulation;

import io.cutwatch.node.histories.TrimmableHistories;
import io.cutwatch.store.Prefetches;
import io.cutwatch.store.Store;
import io.cutwatch.store.StoreStatus;
import io.cutwatch.store.bytes.Copy;
import io.cutwatch.store.bytes.GrowthListener;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;

/** A simulated node's store, as its checking and trimming use it. */
record StoreHistories(World world, SimulatedNode node, Store store, Prefetches prefetches)
    implements TrimmableHistories {
  StoreHistories(World world, SimulatedNode node, Store store) {
    this(world, node, store, new Prefetches(store));
  }

  @Override
  public void mirror(String run, boolean wanted) {
    store.mirror(run, wanted);
  }

  @Override
  public void list(String run, GrowthListener into) {
    store.histories(run, into);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A fetch may fail.
  public void read(String run, long history, long offset, byte[] into, int length) {
    try {
      store.read(run, history, offset, into, length);
    } catch (UncheckedIOException notHere) {
      CompletableFuture<byte[]> fetched = prefetches.fetch(run, history, offset, length);
      if (fetched == null) {
        throw notHere;
      }
      fetched.thenAccept(
          bytes -> world.time.after(0, () -> world.promises.checkBytes(history, offset, bytes)));
      if (world.nodes.stream().noneMatch(peer -> readsFrom(peer, history, offset, into, length))) {
        throw notHere;
      }
    }
  }

  @Override
  public void prefetch(String run, long history, long offset, int length) {
    prefetches.start(run, history, offset, length);
  }

  /** A node waits for its fetch. The one thread here cannot, so it looks at the peer directly. */
  private boolean readsFrom(
      SimulatedNode peer, long history, long offset, byte[] into, int length) {
    Store other = peer.store();
    if (other == null || !node.reaches(peer)) {
      return false;
    }
    try {
      other.read(World.RUN, history, offset, into, length);
      return true;
    } catch (UncheckedIOException notThere) {
      return false;
    }
  }

  @Override
  public void listKept(String run, GrowthListener into) {
    store.kept(run, into);
  }

  @Override
  public List<Copy> copies(String run) {
    return store.copies(run);
  }

  @Override
  public List<Copy> confirmedCopies(String run) {
    return store.account().copies(run);
  }

  @Override
  public void trim(String run, Map<Long, Long> offsets) {
    node.life.execute(() -> store.trim(run, offsets));
  }

  @Override
  public void forget(String run, LongPredicate histories) {
    node.life.execute(() -> store.forget(run, histories));
  }

  @Override
  public void trimBehind(String run, Map<Long, Long> holes) {
    node.life.execute(() -> store.trimBehind(run, holes));
  }

  @Override
  public StoreStatus status() {
    return store.status();
  }

  @Override
  public void close() {}
}
