package io.cutwatch.store;

import io.cutwatch.store.bytes.Copy;
import io.cutwatch.store.bytes.GrowthListener;
import io.cutwatch.store.disk.InlineWorker;
import io.cutwatch.store.disk.LocalDisk;
import io.cutwatch.store.disk.StoreLimits;
import io.cutwatch.store.disk.ThreadWorker;
import io.cutwatch.store.disk.Worker;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.HostControl;
import io.cutwatch.wire.Message;
import io.cutwatch.wire.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A store on a real disk and network. Thread-safe. */
public final class StoreServer implements AutoCloseable {
  private static final long STATUS_TIMEOUT_SECONDS = 10;
  private static final long FETCH_TIMEOUT_SECONDS = 5;

  private final LocalDisk disk;
  private final Transport transport;
  private final StoreThread thread;
  private final List<ThreadWorker> workers = new ArrayList<>();
  private final Store store;
  private final Prefetches prefetches;
  private final Gate gate = new Gate();
  private final Address address;

  private StoreServer(StoreConfig config, GrowthListener growth, HostControl control)
      throws IOException {
    disk = new LocalDisk(config.directory());
    transport = new Transport("store", config.credential());
    thread = new StoreThread(transport);
    try {
      var world = new Store.Environment(Clock.SYSTEM, disk, thread, this::newWorker, thread);
      store = new Store(config.member(), world, StoreLimits.DEFAULT, growth, control);
      prefetches = new Prefetches(store);
      address =
          transport.listen(
              config.listen(), link -> thread.guard(gate.guard(link, store.accept(link))));
    } catch (IOException | RuntimeException e) {
      closeParts();
      throw e;
    }
    thread.execute(this::tick);
    thread.execute(this::reviewCredentials);
  }

  /** Recovers the directory and listens. Nothing is stored before the first view arrives. */
  public static StoreServer start(StoreConfig config, GrowthListener growth, HostControl control) {
    Credential.requireBeyondLoopback(config.listen(), config.credential());
    try {
      return new StoreServer(config, growth, control);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "cannot open the store in " + config.directory() + ": " + e, e);
    }
  }

  private Worker newWorker(String name) {
    ThreadWorker worker = new ThreadWorker("store-" + name, thread);
    workers.add(worker);
    return name.equals(Store.LOG_WORKER)
        ? new InlineWorker(thread, worker, Clock.SYSTEM::millis)
        : worker;
  }

  private void reviewCredentials() {
    gate.review();
    thread.after(Gate.REVIEW_MILLIS, this::reviewCredentials);
  }

  private void tick() {
    store.tick();
    // Pages come at round times. A little later, the tick delays none, and can tell of them all.
    long pastMillis =
        (Clock.SYSTEM.wallMicros() / 1_000 - Store.TICK_MILLIS / 4) % Store.TICK_MILLIS;
    thread.after(Store.TICK_MILLIS - pastMillis, this::tick);
  }

  /** The exception of its own that has stopped it, if any. Only a new start recovers from that. */
  public @Nullable Throwable failure() {
    return thread.failure();
  }

  /** Where the store listens. */
  public Address address() {
    return address;
  }

  /** As {@link Store#setAsideAllBut}. */
  public boolean setAsideAllBut(Set<String> known, Set<String> deleted, Set<String> had) {
    return CompletableFuture.supplyAsync(() -> store.setAsideAllBut(known, deleted, had), thread)
        .completeOnTimeout(false, STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  /** From now on all writes fail with this, but those that free space. Null ends that. */
  public void refuseWrites(@Nullable IOException cause) {
    disk.refuseWrites(cause);
  }

  /** Call whenever members, runs or awaited hosts change. Does not block. */
  public void viewChanged(ClusterView view) {
    thread.execute(
        () -> {
          gate.viewChanged(view);
          store.viewChanged(view);
        });
  }

  /** Call before the first view, and whenever these ids change. Does not block. */
  public void revokedAre(Set<String> credentials) {
    thread.execute(() -> gate.revokedAre(credentials));
  }

  /** Issued credentials count only while the node hears of revocations. Asking must not block. */
  public void trustRevokedWhile(BooleanSupplier inTouch) {
    thread.execute(() -> gate.trustRevokedWhile(inTouch));
  }

  /** As {@link Store#setSlow}. Does not block. */
  public void setSlow(boolean slow) {
    thread.execute(() -> store.setSlow(slow));
  }

  /** As {@link Store#mirror}. Does not block. */
  public void mirror(String run, boolean wanted) {
    thread.execute(() -> store.mirror(run, wanted));
  }

  /** As {@link Store#untrimBeyond}. Does not block. */
  public void untrimBeyond(String run, Map<Long, Long> offsets) {
    thread.execute(() -> store.untrimBeyond(run, offsets));
  }

  /** As {@link Store#trim}. Does not block. */
  public void trim(String run, Map<Long, Long> offsets) {
    thread.execute(() -> store.trim(run, offsets));
  }

  /** As {@link Store#forget}. Does not block. */
  public void forget(String run, LongPredicate histories) {
    thread.execute(() -> store.forget(run, histories));
  }

  /** As {@link Store#trimBehind}. Does not block. */
  public void trimBehind(String run, Map<Long, Long> holes) {
    thread.execute(() -> store.trimBehind(run, holes));
  }

  /** Tells a listener, on this thread, how much of each of a run's histories can be read now. */
  public void histories(String run, GrowthListener into) {
    store.histories(run, into);
  }

  /** As {@link #histories}, but only for the bytes that this store keeps itself. */
  public void kept(String run, GrowthListener into) {
    store.kept(run, into);
  }

  public StoreAccount account() {
    return store.account();
  }

  /** As {@link Store#copies}. */
  public List<Copy> copies(String run) {
    return store.copies(run);
  }

  /**
   * Reads confirmed bytes. Of a mirrored run, it waits for another store to send what is not here,
   * so a {@link GrowthListener} must not call it.
   *
   * @throws UncheckedIOException if they cannot be had just now. The history's growth is reported
   *     again once they can
   */
  public void read(String run, long history, long offset, byte[] into, int length) {
    try {
      store.read(run, history, offset, into, length);
    } catch (UncheckedIOException notHere) {
      for (int done = 0; done < length; done += Message.MAX_FETCH_BYTES) {
        int count = Math.min(length - done, Message.MAX_FETCH_BYTES);
        CompletableFuture<byte[]> fetched = prefetches.fetch(run, history, offset + done, count);
        if (fetched == null) {
          throw notHere;
        }
        System.arraycopy(await(fetched), 0, into, done, count);
      }
    }
  }

  /** Starts to fetch the bytes of a coming {@link #read}, if they are not here. Does not block. */
  public void prefetch(String run, long history, long offset, int length) {
    prefetches.start(run, history, offset, Math.min(length, Message.MAX_FETCH_BYTES));
  }

  private static byte[] await(CompletableFuture<byte[]> fetched) {
    try {
      return fetched.get(FETCH_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new UncheckedIOException(new IOException("interrupted while fetching history", e));
    } catch (TimeoutException e) {
      throw new UncheckedIOException(new IOException("no store has sent the history in time", e));
    } catch (ExecutionException e) {
      throw new UncheckedIOException(new IOException(String.valueOf(e.getCause()), e));
    }
  }

  /**
   * Waits for the store's thread, so a {@link GrowthListener} must not call it.
   *
   * @throws CompletionException if the store is too busy, or has stopped and cannot tell what it
   *     lacks
   */
  public StoreStatus status() {
    Throwable failure = failure();
    if (failure != null) {
      throw new CompletionException("the store has stopped: " + failure, failure);
    }
    return CompletableFuture.supplyAsync(store::status, thread)
        .orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  @Override
  public void close() {
    closeParts();
    store.close();
  }

  private void closeParts() {
    transport.close();
    workers.forEach(ThreadWorker::close);
    disk.close();
  }
}
