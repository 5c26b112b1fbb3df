package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Context;
import io.grpc.Deadline;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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

  /** Each stays until the call ends, since the handler may have passed it on. */
  private static final int MOST_CONTEXTS = 1024;

  private final Probe probe;
  private final Peer client;
  private final @Nullable CallTag tag;
  private final Context ofCall = Context.current();
  private final Map<Context, Context> ofHandler = new ConcurrentHashMap<>();
  private volatile boolean endedHere;
  private boolean accepted;

  /** Call this as the call starts, in its context. */
  Cancellation(Probe probe, Peer client, @Nullable CallTag tag) {
    this.tag = tag;
    this.probe = probe;
    this.client = client;
    ofHandler.put(ofCall, following(ofCall));
  }

  /** A call's context is cancelled when the call ends, in whatever way. */
  private Context following(Context given) {
    Deadline deadline = given.getDeadline();
    Context values = given.fork();
    Context.CancellableContext follower =
        deadline == null ? values.withCancellation() : values.withDeadline(deadline, NO_TIMER);
    given.addListener(
        unused -> {
          if (ofCall.isCancelled() && !endedHere) {
            accept();
          }
          follower.cancel(given.cancellationCause());
        },
        Runnable::run);
    return follower;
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

  /** An agent or an outer interceptor may make a context for each callback. */
  Context contextOfCallback() {
    Context given = Context.current();
    if (ofHandler.size() < MOST_CONTEXTS || ofHandler.containsKey(given)) {
      return ofHandler.computeIfAbsent(given, this::following);
    }
    probe.acceptLostFromNowOn(); // The handler may see this one cancelled at any time.
    return given;
  }
}
