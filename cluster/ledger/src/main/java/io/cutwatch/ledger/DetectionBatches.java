package io.cutwatch.ledger;

import io.cutwatch.ledger.Command.RecordDetections;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Commits the detections of all of a node's watches together. A commit costs three nodes some
 * milliseconds of CPU however small it is, so past a burst they go at intervals. Thread-safe.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Its callbacks pass every outcome on.
public final class DetectionBatches implements AutoCloseable {
  static final long INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  static final int BURST = 16;

  /** So much is worth a commit of its own. */
  static final int FULL_BYTES = 48 << 10;

  /**
   * A checker keeps what it finds until its last piece is answered. So the answer is put off until
   * just before the next batch, which then takes all that was found, and not only the oldest.
   */
  private static final long NOTICE_NANOS = Duration.ofMillis(2).toNanos();

  private final Function<Command, CompletableFuture<Void>> commit;
  private final Timer timer;
  private final Set<CompletableFuture<Void>> unanswered = ConcurrentHashMap.newKeySet();
  private volatile boolean closed;
  private Batch open = new Batch();

  /** When the intervals of all batches so far will have passed. */
  private long paidNanos;

  /** A clock, and a thread that runs tasks by it. */
  public interface Timer {
    long nowNanos();

    void after(long delayNanos, Runnable task);
  }

  private static final class Batch {
    final List<RecordDetections> parts = new ArrayList<>();
    final List<CompletableFuture<Void>> answers = new ArrayList<>();
    final List<Runnable> onCommit = new ArrayList<>();
    long bytes;
  }

  public DetectionBatches(Function<Command, CompletableFuture<Void>> commit, Timer timer) {
    this.commit = commit;
    this.timer = timer;
    paidNanos = timer.nowNanos();
  }

  /** As {@link Ledger#submit}. */
  public CompletableFuture<Void> submit(RecordDetections part) {
    return submit(part, () -> {});
  }

  /** As {@link Ledger#record}. */
  @SuppressWarnings("CollectionUndefinedEquality") // Futures are told apart by identity.
  public CompletableFuture<Void> submit(RecordDetections part, Runnable onCommit) {
    long bytes = part.detections().stream().mapToLong(found -> found.bytes().length).sum();
    if (bytes >= FULL_BYTES) {
      CompletableFuture<Void> outcome = commit.apply(part);
      outcome.thenRun(onCommit);
      return outcome;
    }
    var answer = new CompletableFuture<Void>();
    unanswered.add(answer);
    answer.whenComplete((ignored, failure) -> unanswered.remove(answer));
    if (closed) {
      close();
      return answer;
    }
    Batch batch;
    boolean first;
    boolean full;
    synchronized (this) {
      batch = open;
      first = batch.parts.isEmpty();
      batch.parts.add(part);
      batch.answers.add(answer);
      batch.onCommit.add(onCommit);
      batch.bytes += bytes;
      full = batch.bytes >= FULL_BYTES;
      if (full) {
        open = new Batch();
      }
    }
    if (full) {
      send(batch);
    } else if (first) {
      timer.after(nanosToNextBatch(), () -> sendIfOpen(batch));
    }
    return answer;
  }

  private synchronized long nanosToNextBatch() {
    return Math.max(0, paidNanos - (BURST - 1) * INTERVAL_NANOS - timer.nowNanos());
  }

  private void sendIfOpen(Batch batch) {
    synchronized (this) {
      if (batch != open) {
        return;
      }
      open = new Batch();
      long nowNanos = timer.nowNanos();
      paidNanos = nowNanos + Math.max(0, paidNanos - nowNanos) + INTERVAL_NANOS;
    }
    send(batch);
  }

  private void send(Batch batch) {
    CompletableFuture<Void> sent = commit.apply(new Command.RecordAll(batch.parts));
    CompletableFuture.allOf(batch.answers.toArray(CompletableFuture[]::new))
        .whenComplete((ignored, failure) -> sent.cancel(false));
    sent.whenComplete(
        (ignored, failure) -> {
          if (failure == null) {
            batch.onCommit.forEach(Runnable::run);
          }
          long waitNanos = nanosToNextBatch() - NOTICE_NANOS;
          if (failure == null && batch.bytes < FULL_BYTES && waitNanos > 0) {
            timer.after(waitNanos, () -> answer(batch, null));
          } else {
            answer(batch, failure);
          }
        });
  }

  private static void answer(Batch batch, @Nullable Throwable failure) {
    for (CompletableFuture<Void> answer : batch.answers) {
      if (failure == null) {
        answer.complete(null);
      } else {
        answer.completeExceptionally(failure);
      }
    }
  }

  /** Fails whatever is unanswered, since the timer may run no more. */
  @Override
  public void close() {
    closed = true;
    var failure = new IllegalStateException("the ledger is closed");
    unanswered.forEach(answer -> answer.completeExceptionally(failure));
  }
}
