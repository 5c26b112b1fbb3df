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
  private boolean ended;
  private boolean failed;

  // The threads that may be inside the stub's write and hasNext. Each looks at the stream's end
  // after its last call to this class, so it may report an end that another thread delivers.
  private @Nullable Thread writer;
  private @Nullable Thread reader;

  /** Keeps a stamp for the next response, or for the end of the stream if there is none. */
  synchronized void defer(Runnable accept) {
    unread.add(new Unread(added, accept));
  }

  /** Call this after deferring the last stamp, before the stub hears of the end. */
  synchronized void streamEnded(boolean ok) {
    ended = true;
    failed = !ok;
    if (isAnotherThread(writer) || (failed && isAnotherThread(reader))) {
      acceptAll();
    }
  }

  private static boolean isAnotherThread(@Nullable Thread thread) {
    return thread != null && !thread.equals(Thread.currentThread());
  }

  /** A write asks whether the call is ready, and then either sends or reports the end. */
  synchronized void writeBegan() {
    writer = Thread.currentThread();
    if (ended) {
      acceptAll();
    }
  }

  synchronized void writeSent() {
    writer = null;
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
  public synchronized @Nullable Object poll() {
    reader = null;
    Object response = super.poll();
    acceptHead(response != null);
    return response;
  }

  @Override
  public synchronized boolean isEmpty() {
    reader = Thread.currentThread();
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
