package io.cutwatch.api;

import java.io.IOException;
import java.time.Duration;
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

  private static final Duration TRUST = Duration.ofMillis(200);
  private static final Duration RETRY_PAUSE = Duration.ofMillis(100);
  private static final Duration READY_HEAD_START = Duration.ofMillis(300);

  /** A node that gathers the cluster's status may itself wait a second or two for silent ones. */
  private static final Duration SURVEY_HEAD_START = Duration.ofSeconds(3);

  /** One try on one node. */
  interface Attempt<T> {
    T on(HttpNode node) throws IOException;
  }

  private record Choice(HttpNode node, long madeNanos) {}

  private final KnownNodes nodes;
  private final Race race;
  private final Duration patience;
  private volatile @Nullable Choice choice;

  Failover(KnownNodes nodes, Duration patience, ExecutorService threads) {
    this.nodes = nodes;
    race = new Race(nodes::list, threads);
    this.patience = patience;
  }

  <T> T call(Attempt<T> attempt) {
    long start = System.nanoTime();
    while (true) {
      try {
        HttpNode node = readyNode();
        try {
          return attempt.on(node);
        } catch (UnderWayException e) {
          // Another node would begin the same work, and might end it after this one has given up.
          choice = new Choice(node, System.nanoTime());
          throw e;
        }
      } catch (IOException e) {
        choice = null;
        if (System.nanoTime() - start >= patience.toNanos()
            || Thread.currentThread().isInterrupted()) {
          throw new UnreachableException(e);
        }
        LockSupport.parkNanos(RETRY_PAUSE.toNanos());
      }
    }
  }

  /** Takes the first answer of any node, ready or not. */
  <T> T anyNode(Attempt<T> attempt) {
    try {
      return race.run(attempt, SURVEY_HEAD_START);
    } catch (IOException e) {
      throw new UnreachableException(e);
    }
  }

  private HttpNode readyNode() throws IOException {
    Choice last = choice;
    if (last != null && System.nanoTime() - last.madeNanos() < TRUST.toNanos()) {
      return last.node();
    }
    HttpNode ready =
        race.run(
            node -> {
              nodes.learnFrom(node);
              return node;
            },
            READY_HEAD_START);
    choice = new Choice(ready, System.nanoTime());
    return ready;
  }
}
