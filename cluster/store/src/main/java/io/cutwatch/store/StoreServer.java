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
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A store on a real disk and network. Thread-safe. */
public final class StoreServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StoreServer.class);
  private static final long STATUS_TIMEOUT_SECONDS = 10;

  private final LocalDisk disk;
  private final Transport transport;
  private final List<ThreadWorker> workers = new ArrayList<>();
  private final Store store;
  private final Address address;
  private volatile @Nullable Throwable failure;

  private StoreServer(StoreConfig config, GrowthListener growth, HostControl control)
      throws IOException {
    disk = new LocalDisk(config.directory());
    transport = new Transport("store", config.credential());
    try {
      var world = new Store.Environment(Clock.SYSTEM, disk, transport, this::newWorker, transport);
      store = new Store(config.member(), world, StoreLimits.DEFAULT, growth, control);
      address = transport.listen(config.listen(), store::accept);
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
    transport.execute(this::tick);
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
    ThreadWorker worker = new ThreadWorker("store-" + name, transport);
    workers.add(worker);
    return worker;
  }

  private void tick() {
    try {
      store.tick();
      // At round times, so that a shipper wakes once for the acknowledgements of all its stores.
      long pastMillis = Clock.SYSTEM.wallMicros() / 1_000 % Store.TICK_MILLIS;
      transport.after(Store.TICK_MILLIS - pastMillis, this::tick);
    } catch (RuntimeException | Error e) {
      LOG.error("The store has stopped", e);
      failure = e;
    }
  }

  /** Where it listens. */
  public Address address() {
    return address;
  }

  /** Call whenever members, runs or awaited hosts change. Does not block. */
  public void viewChanged(ClusterView view) {
    transport.execute(() -> store.viewChanged(view));
  }

  /** Whether to keep every history of a run here, and not only those that belong here. */
  public void mirror(String run, boolean wanted) {
    transport.execute(() -> store.mirror(run, wanted));
  }

  /** As {@link Store#trim}. Does not block. */
  public void trim(String run, Map<Long, Long> offsets) {
    transport.execute(() -> store.trim(run, offsets));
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
    if (failure != null) {
      return new StoreStatus(0, 0, 0, 0, "the store has stopped: " + failure, List.of());
    }
    return CompletableFuture.supplyAsync(store::status, transport)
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
