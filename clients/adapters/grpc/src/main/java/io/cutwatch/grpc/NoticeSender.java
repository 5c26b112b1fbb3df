package io.cutwatch.grpc;

import io.cutwatch.grpc.Attempts.Attempt;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.Objects;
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

  /** What authorises a try. After one refusal the notice turns to another kind, and keeps to it. */
  private enum Token {
    /** The credentials are asked now, on whichever thread. */
    FRESH,
    SPARE,
    /** The call's own, if it has one request and so no spare. It is being cancelled anyway. */
    REPEATED
  }

  private final Route route;
  private final MethodDescriptor<Notice, Notice> method;
  private final CallOptions options;
  private final Notice notice;
  private final Attempt to;
  private final Consumer<@Nullable Notice> whenDone;

  private Token token;
  private boolean wasRefused;
  private int tries;
  private @Nullable Notice answer;

  /** What the call has, which takes a notice through the same checks and routing. */
  record Route(
      Channel channel,
      String service,
      CallOptions options,
      Metadata headers,
      Context context,
      @Nullable SpareToken spare) {}

  private NoticeSender(
      Route route, Notice notice, Attempt to, Consumer<@Nullable Notice> whenDone) {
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
    this.token = route.spare() != null && route.spare().claim() ? Token.SPARE : Token.FRESH;
  }

  /** Tells {@code whenDone}, once, the server's answer, or null if the notice did not arrive. */
  static void send(Route route, Notice notice, Attempt to, Consumer<@Nullable Notice> whenDone) {
    new NoticeSender(route, notice, to, whenDone).attempt();
  }

  private void attempt() {
    tries++;
    CallOptions itsOptions =
        switch (token) {
          case FRESH -> options;
          case SPARE -> options.withCallCredentials(route.spare());
          case REPEATED -> options.withCallCredentials(null);
        };
    Metadata headers =
        Headers.copy(
            token == Token.REPEATED
                ? Objects.requireNonNull(to.authorisedHeaders())
                : route.headers());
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
    answer = echo.call() == notice.call() ? echo : null;
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    Token other = isRefusal(status) && !wasRefused ? otherToken() : null;
    if (other != null) {
      wasRefused = true;
      token = other;
      attempt();
    } else if (status.getCode() != Status.Code.NOT_FOUND || !to.isOpen()) {
      whenDone.accept(status.isOk() ? answer : null);
    } else {
      token = wasRefused ? token : Token.FRESH;
      lookAgain();
    }
  }

  private static boolean isRefusal(Status status) {
    return status.getCode() == Status.Code.UNAUTHENTICATED
        || status.getCode() == Status.Code.PERMISSION_DENIED;
  }

  private @Nullable Token otherToken() {
    if (route.spare() != null) {
      return token == Token.SPARE ? Token.FRESH : Token.SPARE;
    }
    return to.authorisedHeaders() != null ? Token.REPEATED : null;
  }

  private void lookAgain() {
    if (tries < TRIES_WITHOUT_PAUSE) {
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
