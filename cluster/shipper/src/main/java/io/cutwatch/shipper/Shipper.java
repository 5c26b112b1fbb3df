package io.cutwatch.shipper;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.cutwatch.model.BadInputException;
import io.cutwatch.model.Projects;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Clock;
import io.cutwatch.wire.Credential;
import io.cutwatch.wire.HostId;
import io.cutwatch.wire.Transport;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Ships the spools of a host, on a thread of its own. Thread-safe. */
public final class Shipper implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Shipper.class);
  private static final int WINDOW_BYTES = 8 << 20;
  private static final int ENDED_KEPT = 128;

  private final Runnable unlock;
  private final Transport transport;
  private final Dispatcher dispatcher;
  private final CompletableFuture<Boolean> ready = new CompletableFuture<>();
  private final CompletableFuture<Boolean> retired = new CompletableFuture<>();
  private final CompletableFuture<Boolean> drained = new CompletableFuture<>();
  private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();

  Shipper(
      String host,
      String project,
      List<Address> stores,
      @Nullable Credential credential,
      @Nullable String onlyRun,
      Spools spools,
      Runnable unlock) {
    this.unlock = unlock;
    transport = new Transport("shipper", credential);
    var ticker = new Ticker(transport, this::tick);
    var world =
        new Dispatcher.Environment(
            Clock.SYSTEM,
            spools,
            transport,
            ticker::wake,
            new SecureRandom()::nextLong,
            WINDOW_BYTES,
            ENDED_KEPT);
    dispatcher = new Dispatcher(Projects.hostName(project, host), project, stores, onlyRun, world);
    ticker.wake();
  }

  /** Returns at once, and keeps trying while the cluster is unreachable. */
  public static Shipper start(ShipperConfig config) {
    checkAddresses(config.stores(), config.credential());
    var root = new SpoolRoot(config.spoolRoot(), config.onlyRun() == null);
    return new Shipper(
        config.host(),
        config.project(),
        config.stores(),
        config.credential(),
        config.onlyRun(),
        new LocalSpools(root, Projects.hostName(config.project(), config.host())),
        root::unlock);
  }

  /**
   * Ships histories from memory, as with {@link ShipperConfig#onlyRun}. It seals none of them.
   * Those with a pace start to grow when the shipper first looks at the run. A leave waits for the
   * host only if its name is that of a {@link HostId#PLAYER}.
   */
  public static Shipper ofRecorded(
      String host,
      List<Address> stores,
      @Nullable Credential credential,
      String run,
      List<RecordedHistory> histories) {
    return ofRecorded(host, Projects.NONE, stores, credential, run, histories);
  }

  /** The same for a run of a project. */
  public static Shipper ofRecorded(
      String host,
      String project,
      List<Address> stores,
      @Nullable Credential credential,
      String run,
      List<RecordedHistory> histories) {
    checkAddresses(stores, credential);
    return new Shipper(
        host, project, stores, credential, run, new RecordedSpools(run, histories), () -> {});
  }

  private static void checkAddresses(List<Address> stores, @Nullable Credential credential) {
    if (stores.isEmpty()) {
      throw new BadInputException("a shipper needs the address of at least one node");
    }
    stores.forEach(store -> Credential.requireBeyondLoopback(store, credential));
  }

  private long tick() {
    try {
      return stopped.isDone() ? Integer.MAX_VALUE : tickAndTell();
    } catch (RuntimeException | Error e) {
      LOG.error("The shipper has stopped", e);
      stopped.completeExceptionally(e);
      ready.complete(false);
      retired.complete(false);
      drained.complete(false);
      return 0;
    }
  }

  private long tickAndTell() {
    long millis = dispatcher.tick();
    if (dispatcher.isReady()) {
      ready.complete(true);
    }
    if (dispatcher.isRetired()) {
      retired.complete(true);
    }
    if (dispatcher.isDrained()) {
      drained.complete(true);
    }
    return millis;
  }

  /** Waits until the cluster has answered and, unless it ships only one run, knows this host. */
  public boolean awaitReady(Duration timeout) throws InterruptedException {
    return await(ready, timeout.toNanos());
  }

  /**
   * Ships and lists what there is, then takes this host off the cluster's list.
   *
   * @return false if the host stays listed, because time ran out or a process is still running
   */
  public boolean retire(Duration timeout) throws InterruptedException {
    transport.execute(dispatcher::retire);
    return await(retired, timeout.toNanos());
  }

  /**
   * Ships what there is, and lists it for the runs that have finished. The host stays in the
   * others.
   *
   * @return false if time ran out, as when a process is still running
   */
  public boolean drain(Duration timeout) throws InterruptedException {
    transport.execute(dispatcher::drain);
    return await(drained, timeout.toNanos());
  }

  /** What keeps it from draining or retiring. */
  public String obstacle() {
    return CompletableFuture.supplyAsync(dispatcher::obstacle, transport).join();
  }

  /** As {@link Dispatcher#hasUnshipped}. A shipper that has stopped cannot tell. */
  public boolean hasUnshipped() throws InterruptedException {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    transport.execute(() -> answer.complete(dispatcher.hasUnshipped()));
    return await(answer.applyToEither(stopped, unshipped -> unshipped), Long.MAX_VALUE);
  }

  /** Blocks until it is closed, or throws the failure that stopped it. */
  public void awaitTermination() throws InterruptedException {
    await(stopped, Long.MAX_VALUE);
  }

  private static boolean await(CompletableFuture<Boolean> event, long nanos)
      throws InterruptedException {
    try {
      return event.get(nanos, NANOSECONDS);
    } catch (TimeoutException e) {
      return false;
    } catch (ExecutionException e) {
      throw new IllegalStateException("the shipper failed: " + e.getCause(), e);
    }
  }

  /** Stops without retiring. The next shipper of the spool root carries on. */
  @Override
  public synchronized void close() {
    transport.close();
    dispatcher.close();
    unlock.run();
    ready.complete(false);
    retired.complete(false);
    drained.complete(false);
    stopped.complete(true);
  }
}
