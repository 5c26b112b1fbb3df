package io.cutwatch.grpc;

import io.cutwatch.grpc.Attempts.Attempt;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Takes one {@link Notice} to the server that holds its call. It never blocks. */
final class NoticeSender extends ClientCall.Listener<Notice> {
  /** The longest that a silent server can hold up the step which the notice precedes. */
  private static final long PATIENCE_SECONDS = 2;

  /** Enough for a round-robin balancer to come round to the right one of this many servers. */
  private static final int TRIES_WITHOUT_PAUSE = 32;

  private static final long PAUSE_STEP_MILLIS = 5;
  static final int MOST_BYTES = 4 << 20;

  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          work -> {
            Thread thread = new Thread(work, "cutwatch-grpc");
            thread.setDaemon(true);
            return thread;
          });

  private final Route route;
  private final MethodDescriptor<Notice, Notice> method;
  private final CallOptions options;
  private final Notice notice;
  private final Attempt to;
  private final Consumer<Boolean> whenDone;

  /**
   * The call's own token, once a fresh one was refused, as when the credentials depend on the
   * caller's thread. It is never the first choice: the server may take a token only once.
   */
  private @Nullable Metadata authorised;

  private int tries;
  private boolean echoed;

  /** What the call has, which takes a notice through the same checks and routing. */
  record Route(
      Channel channel, String service, CallOptions options, Metadata headers, Context context) {}

  private NoticeSender(Route route, Notice notice, Attempt to, Consumer<Boolean> whenDone) {
    this.route = route;
    this.method = Notice.methodOf(route.service());
    // A blocking stub's executor runs only while its caller waits, who may fill the channel's.
    // If no connection is ready, the one that holds the call is draining, and takes no notice.
    // The call's limits on size are for its own messages.
    this.options =
        route
            .options()
            .withExecutor(route.options().getExecutor() == null ? null : THREADS)
            .withoutWaitForReady()
            .withMaxInboundMessageSize(MOST_BYTES)
            .withMaxOutboundMessageSize(MOST_BYTES)
            .withDeadlineAfter(PATIENCE_SECONDS, TimeUnit.SECONDS);
    this.notice = notice;
    this.to = to;
    this.whenDone = whenDone;
  }

  /** Tells {@code whenDone}, once, whether the notice was delivered. */
  static void send(Route route, Notice notice, Attempt to, Consumer<Boolean> whenDone) {
    new NoticeSender(route, notice, to, whenDone).attempt();
  }

  private void attempt() {
    tries++;
    CallOptions itsOptions = authorised == null ? options : options.withCallCredentials(null);
    Metadata headers = Headers.copy(authorised == null ? route.headers() : authorised);
    // The application's context may be the very thing that was cancelled.
    route
        .context()
        .fork()
        .run(
            () -> {
              ClientCall<Notice, Notice> call = route.channel().newCall(method, itsOptions);
              call.start(this, headers);
              call.request(1);
              call.sendMessage(notice);
              call.halfClose();
            });
  }

  @Override
  public void onMessage(Notice echo) {
    echoed = echo.call() == notice.call();
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (status.getCode() == Status.Code.UNAUTHENTICATED
        && authorised == null
        && to.authorisedHeaders() != null) {
      authorised = to.authorisedHeaders();
      attempt();
    } else if (status.getCode() != Status.Code.NOT_FOUND || !to.isOpen()) {
      whenDone.accept(status.isOk() && echoed);
    } else if (tries < TRIES_WITHOUT_PAUSE) {
      // It reached another server, or overtook its call.
      attempt();
    } else {
      long pauseMillis = PAUSE_STEP_MILLIS * (tries - TRIES_WITHOUT_PAUSE + 1);
      // On the timer's own thread: the application's work may fill the common pool.
      CompletableFuture.delayedExecutor(pauseMillis, TimeUnit.MILLISECONDS, Runnable::run)
          .execute(this::attempt);
    }
  }
}
