package io.cutwatch.grpc;

import io.cutwatch.grpc.BlockingStubs.ListenerMethod;
import io.cutwatch.grpc.BlockingStubs.Stub;
import io.cutwatch.probe.Probe;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/**
 * Gives a client's listener its responses, and accepts each stamp just before the application is
 * given what it came with. Thread-safe: the listener is called by one thread at a time, and never
 * after its close.
 */
final class StampedResponses<R> {
  private final Probe probe;
  private final ClientCall.Listener<R> application;
  private final Context context;
  private final boolean unary;
  private final @Nullable Stub blocking;
  private byte @Nullable [] stampAhead;
  private boolean headersCoverMessage;
  private boolean responseLeavesAtClose;
  private @Nullable Runnable heldResponse;
  private boolean countedUnstamped;
  private boolean closed;

  /** Call this as the call starts. */
  StampedResponses(
      Probe probe, ClientCall.Listener<R> application, Context context, boolean unary) {
    this.probe = probe;
    this.application = application;
    this.context = context;
    this.unary = unary;
    this.blocking = unary ? null : BlockingStubs.replaceQueue(application);
  }

  void writeBegan() {
    if (blocking != null) {
      blocking.queue().writeBegan();
    }
  }

  void writeSent() {
    if (blocking != null) {
      blocking.queue().writeSent();
    }
  }

  synchronized void headers(Metadata received) {
    byte[] stamp = Headers.takeStamp(received);
    responseLeavesAtClose = SoleResponse.leavesAtClose(received);
    if (closed) {
      return;
    }
    if (stamp != null) {
      accept(stamp);
      headersCoverMessage = unary;
    }
    deliver(ListenerMethod.HEADERS, () -> application.onHeaders(received));
  }

  /** Returns false if this was only a stamp, so that the application is still owed a message. */
  @SuppressWarnings("unchecked")
  synchronized boolean message(Object received) {
    Object message = received;
    byte[] stamp = stampAhead;
    stampAhead = null;
    if (received instanceof Envelope envelope) {
      stamp = envelope.stamp();
      message = envelope.message();
      if (message == null) {
        stampAhead = stamp;
        return false;
      }
    }
    if (stamp != null || !(headersCoverMessage || responseLeavesAtClose)) {
      countedUnstamped |= stamp == null;
      accept(stamp);
    }
    R response = (R) message;
    Runnable delivery =
        () -> deliver(ListenerMethod.MESSAGE, () -> application.onMessage(response));
    if (responseLeavesAtClose) {
      heldResponse = delivery;
    } else {
      delivery.run();
    }
    return true;
  }

  synchronized void ready() {
    if (!closed) {
      context.run(application::onReady);
    }
  }

  /**
   * @param cancelled the application ended the call, so a missing stamp is not counted
   */
  synchronized void close(Status status, Metadata trailers, boolean cancelled) {
    if (closed) {
      return;
    }
    closed = true;
    byte[] stamp = Headers.takeStamp(trailers);
    boolean endedHere = cancelled || status.getCode() == Status.Code.DEADLINE_EXCEEDED;
    if (stamp != null || !(endedHere || countedUnstamped)) {
      accept(stamp);
    }
    try {
      if (heldResponse != null && !cancelled) {
        heldResponse.run();
      }
    } catch (RuntimeException | Error e) {
      // As gRPC answers a listener that throws.
      end(Status.CANCELLED.withCause(e).withDescription("Failed to read message."), new Metadata());
      return;
    }
    end(status, trailers);
  }

  private void end(Status status, Metadata trailers) {
    if (blocking != null) {
      blocking.queue().streamEnded(status.isOk());
    }
    deliver(ListenerMethod.CLOSE, () -> application.onClose(status, trailers));
  }

  private void accept(byte @Nullable [] stamp) {
    if (blocking == null) {
      probe.accept(stamp);
    } else {
      blocking.queue().defer(() -> probe.accept(stamp));
    }
  }

  /**
   * An interceptor hears a blocking stub's response as it arrives. If it then changes a flag or
   * sends a message, it has acted on it. One that only logs or counts has not.
   */
  private void deliver(ListenerMethod method, Runnable callback) {
    if (blocking == null || !blocking.intercepted().contains(method)) {
      context.run(callback);
      return;
    }
    ResponseQueue queue = blocking.queue();
    Thread interceptors = Thread.currentThread();
    Runnable stopListening =
        probe.beforeEachUse(
            () -> {
              if (interceptors.equals(Thread.currentThread())) {
                queue.acceptAll();
              }
            });
    try {
      context.run(callback);
    } finally {
      stopListening.run();
    }
  }
}
