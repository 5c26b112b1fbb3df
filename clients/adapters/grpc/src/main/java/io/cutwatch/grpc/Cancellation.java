package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Context;
import io.grpc.Deadline;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Takes in a client's cancellation, or the loss of its connection, before the handler can find out.
 * A handler may poll its context, so it gets one that is cancelled only afterwards. Thread-safe.
 */
final class Cancellation {
  /** gRPC's context has a timer for the deadline already, and the handler's follows it. */
  private static final ScheduledExecutorService NO_TIMER =
      new ScheduledThreadPoolExecutor(0) {
        @Override
        @SuppressWarnings("NullAway")
        public @Nullable ScheduledFuture<?> schedule(Runnable task, long delay, TimeUnit unit) {
          return null;
        }
      };

  private final Probe probe;
  private final Peer client;
  private final @Nullable CallTag tag;
  private final Context ofCall = Context.current();
  private final Context.CancellableContext ofHandler;
  private volatile boolean endedHere;
  private boolean accepted;

  /** Call this as the call starts, in its context. */
  Cancellation(Probe probe, Peer client, @Nullable CallTag tag) {
    this.tag = tag;
    this.probe = probe;
    this.client = client;
    Deadline deadline = ofCall.getDeadline();
    Context values = ofCall.fork();
    ofHandler =
        deadline == null ? values.withCancellation() : values.withDeadline(deadline, NO_TIMER);
    ofCall.addListener(unused -> callEnded(), Runnable::run);
  }

  /** A call's context is cancelled when the call ends, in whatever way. */
  private void callEnded() {
    if (!endedHere) {
      accept();
    }
    ofHandler.cancel(ofCall.cancellationCause());
  }

  void endedHere() {
    endedHere = true;
  }

  /** A deadline that passes is no message. */
  synchronized void accept() {
    Deadline deadline = ofCall.getDeadline();
    if (!accepted && (deadline == null || !deadline.isExpired())) {
      client.acceptBare(probe, tag == null ? null : tag.idOfCancellation());
    }
    accepted = true;
  }

  /** The context for a callback. One that an interceptor has made for it alone stays. */
  Context contextOfCallback() {
    Context current = Context.current();
    return current.equals(ofCall) ? ofHandler : current;
  }
}
