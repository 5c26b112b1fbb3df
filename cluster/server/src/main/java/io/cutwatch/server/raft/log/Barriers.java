package io.cutwatch.server.raft.log;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Barriers, each an empty entry of the log. Callers that come while one is under way share the
 * next.
 *
 * <p>Ratis's read index would save the sync, but it skips the check that the leader still leads if
 * nothing was committed since the last check. A deposed leader could then answer from old state.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its callbacks pass every outcome on.
public final class Barriers {
  private final Submitter submitter;
  private final Set<CompletableFuture<Void>> waiting = new HashSet<>();
  private boolean underWay;

  public Barriers(Submitter submitter) {
    this.submitter = submitter;
  }

  public static Request.Append newBarrier() {
    UUID request = UUID.randomUUID();
    return new Request.Append(request, new LogEntry(request, null).encode(), false);
  }

  public CompletableFuture<Void> await() {
    var passed = new CompletableFuture<Void>();
    synchronized (this) {
      waiting.removeIf(CompletableFuture::isDone); // Those that gave up during an outage.
      waiting.add(passed);
    }
    startNext();
    return passed;
  }

  private void startNext() {
    List<CompletableFuture<Void>> batch;
    synchronized (this) {
      if (underWay || waiting.isEmpty()) {
        return;
      }
      underWay = true;
      batch = List.copyOf(waiting);
      waiting.clear();
    }
    Request.Append barrier = newBarrier();
    submitter
        .submit(barrier.request(), barrier.entry())
        .whenComplete((ignored, failure) -> finish(batch, failure));
  }

  private void finish(List<CompletableFuture<Void>> batch, @Nullable Throwable failure) {
    synchronized (this) {
      underWay = false;
    }
    startNext();
    for (CompletableFuture<Void> passed : batch) {
      if (failure == null) {
        passed.complete(null);
      } else {
        passed.completeExceptionally(failure);
      }
    }
  }
}
