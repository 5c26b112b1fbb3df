package io.cutwatch.server;

import io.cutwatch.api.UnderWayException;
import io.cutwatch.node.waiting.Threads;
import io.cutwatch.node.waiting.UnavailableException;
import io.cutwatch.os.Daemons;
import io.cutwatch.wire.Address;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;

/** The leaves that this node carries out. One lasts as long as its copying, so past its request. */
final class Departures implements AutoCloseable {
  /** Less than a client waits for an answer. */
  private static final Duration PATIENCE = Duration.ofSeconds(7);

  private final BiConsumer<UUID, Address> removal;
  private final ExecutorService threads = Executors.newCachedThreadPool(Daemons.named("leave"));
  private final Map<UUID, Future<?>> unanswered = new ConcurrentHashMap<>();

  Departures(BiConsumer<UUID, Address> removal) {
    this.removal = removal;
  }

  /** Starts a leave, unless this request has done so, and waits a while for its end. */
  void await(UUID request, Address node) {
    try {
      unanswered
          .computeIfAbsent(request, same -> threads.submit(() -> removal.accept(request, node)))
          .get(PATIENCE.toNanos(), TimeUnit.NANOSECONDS);
      unanswered.remove(request);
    } catch (TimeoutException e) {
      throw new UnderWayException(node + " is still leaving; repeat the request to wait for it");
    } catch (ExecutionException e) {
      unanswered.remove(request);
      if (threads.isShutdown()) {
        throw new UnavailableException("the node is stopping");
      }
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } catch (RejectedExecutionException | CancellationException e) {
      throw new UnavailableException("the node is stopping");
    } catch (InterruptedException e) {
      throw Threads.interrupted(e);
    }
  }

  @Override
  public void close() {
    threads.shutdownNow();
  }
}
