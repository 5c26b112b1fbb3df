package io.cutwatch.store;

import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.ClusterView;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.HostControl;
import io.cutwatch.wire.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A store on a real disk and network. Thread-safe. */
public final class StoreServer implements AutoCloseable {
  private static final long STATUS_TIMEOUT_SECONDS = 10;

  private final LocalDisk disk;
  private final Transport transport;
  private final StoreThread thread;
  private final List<ThreadWorker> workers = new ArrayList<>();
  private final Store store;
  private final Address address;

  private StoreServer(StoreConfig config, GrowthListener growth, HostControl control)
      throws IOException {
    disk = new LocalDisk(config.directory());
    transport = new Transport("store", config.credential());
    thread = new StoreThread(transport);
    try {
      var world = new Store.Environment(Clock.SYSTEM, disk, thread, this::newWorker, thread);
      store = new Store(config.member(), world, StoreLimits.DEFAULT, growth, control);
      address = transport.listen(config.listen(), link -> thread.guard(store.accept(link)));
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
    thread.execute(this::tick);
  }

  /** Recovers the directory and listens. Nothing is stored before the first view arrives. */
  public static StoreServer start(StoreConfig config, GrowthListener growth, HostControl control) {
    Credential.requireBeyondLoopback(config.listen(), config.credential());
    try {
      return new StoreServer(config, growth, control);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot open the store in " + config.directory(), e);
    }
  }

  private Worker newWorker(String name) {
    ThreadWorker worker = new ThreadWorker("store-" + name, thread);
    workers.add(worker);
    return worker;
  }

  private void tick() {
    store.tick();
    // At round times, so that a shipper wakes once for the acknowledgements of all its stores.
    long pastMillis = Clock.SYSTEM.wallMicros() / 1_000 % Store.TICK_MILLIS;
    thread.after(Store.TICK_MILLIS - pastMillis, this::tick);
  }

  /** The exception of its own that has stopped it, if any. Only a new start recovers from that. */
  public @Nullable Throwable failure() {
    return thread.failure();
  }

  /** Where it listens. */
  public Address address() {
    return address;
  }

  /** Call whenever members, runs or awaited hosts change. Does not block. */
  public void viewChanged(ClusterView view) {
    thread.execute(() -> store.viewChanged(view));
  }

  /** Whether to keep every history of a run here, and not only those that belong here. */
  public void mirror(String run, boolean wanted) {
    thread.execute(() -> store.mirror(run, wanted));
  }

  /** As {@link Store#trim}. Does not block. */
  public void trim(String run, Map<Long, Long> offsets) {
    thread.execute(() -> store.trim(run, offsets));
  }

  /** Tells a listener, on this thread, how much of each of a run's histories can be read now. */
  public void histories(String run, GrowthListener into) {
    store.histories(run, into);
  }

  /**
   * Reads confirmed bytes.
   *
   * @throws UncheckedIOException if they are not here or are damaged. The store then fetches them
   *     from its peers, and reports the history's growth again
   */
  public void read(String run, long history, long offset, byte[] into, int length) {
    store.read(run, history, offset, into, length);
  }

  /** Waits for the store's thread, so a {@link GrowthListener} must not call it. */
  public StoreStatus status() {
    Throwable failure = failure();
    if (failure != null) {
      return new StoreStatus(0, 0, 0, 0, "the store has stopped: " + failure, List.of());
    }
    return CompletableFuture.supplyAsync(store::status, thread)
        .orTimeout(STATUS_TIMEOUT_SECONDS, TimeUnit.SECONDS)
        .join();
  }

  @Override
  public void close() {
    transport.close();
    workers.forEach(ThreadWorker::close);
    disk.close();
  }
}
