package io.cutwatch.api;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Sends a request to a node that can serve it, and tries again elsewhere if that node fails.
 *
 * <p>A request goes only to a node that has just shown that it is in touch with a majority. So it
 * does not sit in the socket of a paused node, to take effect long after the caller has moved on.
 */
final class Failover {
  private static final Duration READY_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration TRUST = Duration.ofMillis(200);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);

  /** One try on one node. */
  interface Attempt<T> {
    T on(HttpNode node) throws IOException;
  }

  private record Choice(HttpNode node, long madeNanos) {}

  private final List<HttpNode> nodes;
  private final Duration patience;
  private final ExecutorService threads;
  private volatile @Nullable Choice choice;

  Failover(List<HttpNode> nodes, Duration patience, ExecutorService threads) {
    this.nodes = nodes;
    this.patience = patience;
    this.threads = threads;
  }

  <T> T call(Attempt<T> attempt) {
    long start = System.nanoTime();
    while (true) {
      try {
        return attempt.on(readyNode());
      } catch (IOException e) {
        choice = null;
        if (System.nanoTime() - start >= patience.toNanos()
            || Thread.currentThread().isInterrupted()) {
          throw new DebuggerException("no node could answer: " + e.getMessage(), e);
        }
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
  }

  /** Asks all nodes at once, ready or not, and takes the first answer. */
  <T> T anyNode(Attempt<T> attempt) {
    try {
      return race(attempt);
    } catch (IOException e) {
      throw new DebuggerException("no node could answer: " + e.getMessage(), e);
    }
  }

  private HttpNode readyNode() throws IOException {
    Choice last = choice;
    if (last != null && System.nanoTime() - last.madeNanos() < TRUST.toNanos()) {
      return last.node();
    }
    HttpNode ready =
        race(
            node -> {
              node.stream("/api/ready", READY_TIMEOUT).close();
              return node;
            });
    choice = new Choice(ready, System.nanoTime());
    return ready;
  }

  private <T> T race(Attempt<T> attempt) throws IOException {
    Set<String> failures = new ConcurrentSkipListSet<>();
    List<Callable<T>> tries = new ArrayList<>();
    for (HttpNode node : nodes) {
      tries.add(
          () -> {
            try {
              return attempt.on(node);
            } catch (IOException | RuntimeException e) {
              failures.add(node + ": " + e.getMessage());
              throw e;
            }
          });
    }
    try {
      return threads.invokeAny(tries);
    } catch (ExecutionException e) {
      throw new IOException(String.join("; ", failures), e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", e);
    }
  }
}
