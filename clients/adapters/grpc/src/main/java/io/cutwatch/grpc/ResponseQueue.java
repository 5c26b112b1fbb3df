package io.cutwatch.grpc;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;

/**
 * Stands in for the queue of a blocking stub, and accepts each stamp when the application looks at
 * what came with it. The stub receives ahead of the application, so a stamp accepted on arrival
 * would hide an overlap with the response before. Thread-safe. It holds back only stamps: every
 * response and callback keeps its time.
 */
@SuppressWarnings("serial")
final class ResponseQueue extends LinkedBlockingQueue<Object> {
  /**
   * @param position how many responses came before the stamp
   */
  private record Unread(long position, Runnable accept) {}

  private final Queue<Unread> unread = new ArrayDeque<>();
  private long added;
  private long removed;
  private volatile boolean failed;

  /** Keeps a stamp for the next response, or for the end of the stream if there is none. */
  synchronized void defer(Runnable accept) {
    unread.add(new Unread(added, accept));
  }

  void streamFailed() {
    failed = true;
  }

  void acceptAll() {
    acceptThrough(Long.MAX_VALUE);
  }

  @Override
  public synchronized boolean add(Object response) {
    added++;
    return super.add(response);
  }

  @Override
  public Object take() throws InterruptedException {
    Object response = super.take();
    acceptHead(true);
    return response;
  }

  @Override
  public @Nullable Object poll() {
    Object response = super.poll();
    acceptHead(response != null);
    return response;
  }

  @Override
  public boolean isEmpty() {
    boolean empty = super.isEmpty();
    if (failed) {
      acceptAll(); // BlockingClientCall.hasNext throws a failure ahead of any queued response.
    } else {
      acceptHead(false);
    }
    return empty;
  }

  private synchronized void acceptHead(boolean wasRemoved) {
    acceptThrough(removed);
    if (wasRemoved) {
      removed++;
    }
  }

  private synchronized void acceptThrough(long position) {
    while (!unread.isEmpty() && unread.element().position() <= position) {
      unread.remove().accept().run();
    }
  }
}
