package io.cutwatch.api;

import io.cutwatch.model.BadInputException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Puts a request to a few nodes at once and takes the first answer. It brings in more as they fail
 * or are slow. Asking all would make a large cluster do each request's work once for every node.
 */
final class Race {
  private static final int AT_ONCE = 3;

  private final Supplier<List<HttpNode>> known;
  private final Executor threads;

  /** The first to be asked next time. */
  private volatile int lastWinner;

  private record Win<T>(HttpNode node, T answer) {}

  Race(Supplier<List<HttpNode>> known, Executor threads) {
    this.known = known;
    this.threads = threads;
  }

  /** Throws once every node has failed. The number that are asked doubles after each head start. */
  <T> T run(Failover.Attempt<T> attempt, Duration headStart) throws IOException {
    List<HttpNode> nodes = known.get();
    List<HttpNode> order = new ArrayList<>(nodes);
    Collections.rotate(order, -lastWinner);
    Map<HttpNode, Exception> failures = new ConcurrentHashMap<>();
    CompletionService<Win<T>> outcomes = new ExecutorCompletionService<>(threads);
    List<Future<Win<T>>> tries = new ArrayList<>();
    try {
      for (int wanted = AT_ONCE, failed = 0; failed < order.size(); ) {
        wanted = Math.min(wanted, order.size());
        for (HttpNode node : order.subList(tries.size(), wanted)) {
          tries.add(outcomes.submit(() -> tryOn(node, attempt, failures)));
        }
        Future<Win<T>> outcome = outcomes.poll(headStart.toNanos(), TimeUnit.NANOSECONDS);
        try {
          if (outcome != null) {
            Win<T> win = outcome.get();
            lastWinner = nodes.indexOf(win.node);
            return win.answer;
          }
          wanted *= 2;
        } catch (ExecutionException e) {
          failed++;
          wanted++;
        }
      }
      throw explained(failures);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted", e);
    } finally {
      tries.forEach(loser -> loser.cancel(true));
    }
  }

  /** Throws a refusal instead, if a node has refused the request or all lack its credential. */
  private static IOException explained(Map<HttpNode, Exception> failures) {
    Set<String> causes = new TreeSet<>();
    boolean isOnlyTheCredential = true;
    for (Map.Entry<HttpNode, Exception> failure : failures.entrySet()) {
      if (failure.getValue() instanceof BadInputException refusal) {
        throw refusal;
      }
      String trouble =
          failure.getValue() instanceof IOException e
              ? failure.getKey().credentialTrouble(e)
              : null;
      isOnlyTheCredential &= trouble != null;
      causes.add(
          failure.getKey() + ": " + (trouble != null ? trouble : failure.getValue().getMessage()));
    }
    if (isOnlyTheCredential) {
      throw new BadInputException(causes.iterator().next());
    }
    return new IOException(String.join("; ", causes));
  }

  private static <T> Win<T> tryOn(
      HttpNode node, Failover.Attempt<T> attempt, Map<HttpNode, Exception> failures)
      throws IOException {
    try {
      return new Win<>(node, attempt.on(node));
    } catch (IOException | RuntimeException e) {
      failures.put(node, e);
      throw e;
    }
  }
}
