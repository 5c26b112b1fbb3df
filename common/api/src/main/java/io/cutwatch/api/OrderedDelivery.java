package io.cutwatch.api;

import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The subscriber's end of a subscription. Any number of threads may feed it the same flow. */
public final class OrderedDelivery implements Subscription {
  private final Consumer<Reported> subscriber;
  private final CompletableFuture<Void> ended = new CompletableFuture<>();
  private volatile Bookmark delivered;

  public OrderedDelivery(long afterSequence, Consumer<Reported> subscriber) {
    this.delivered = Bookmark.startingAfter(afterSequence);
    this.subscriber = subscriber;
  }

  /** Hands a detection over unless it is old. Each feeder offers its detections in order. */
  public synchronized void offer(Reported detection) {
    if (ended.isDone() || detection.sequence() <= lastSequence()) {
      return;
    }
    try {
      subscriber.accept(detection);
      delivered = delivered.then(detection);
    } catch (RuntimeException | Error e) {
      fail(e);
    }
  }

  Bookmark delivered() {
    return delivered;
  }

  public void fail(Throwable cause) {
    ended.completeExceptionally(cause);
  }

  @Override
  public long lastSequence() {
    return delivered.sequence();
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
