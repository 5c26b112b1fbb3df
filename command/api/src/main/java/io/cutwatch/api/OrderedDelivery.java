package io.cutwatch.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The subscriber's end of a subscription. Any number of threads may feed it the same flow. */
public final class OrderedDelivery implements Subscription {
  private final Consumer<Reported> subscriber;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile long lastSequence;
  private volatile @Nullable Reported last;

  public OrderedDelivery(long afterSequence, Consumer<Reported> subscriber) {
    this.lastSequence = afterSequence;
    this.subscriber = subscriber;
  }

  /** Hands a detection over unless it is old. Each feeder offers its detections in order. */
  public synchronized void offer(Reported detection) {
    if (ended.isDone() || detection.sequence() <= lastSequence) {
      return;
    }
    try {
      subscriber.accept(detection);
      last = detection;
      lastSequence = detection.sequence();
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  @Nullable Reported last() {
    return last;
  }

  public void fail(Throwable cause) {
    ended.completeExceptionally(cause);
  }

  @Override
  public long lastSequence() {
    return lastSequence;
  }

  @Override
  public CompletableFuture<Void> ended() {
    return ended;
  }

  @Override
  public synchronized void close() {
    ended.complete(null);
  }
}
