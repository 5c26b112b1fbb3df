package io.cutwatch.grpc;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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

  private final Channel channel;
  private final MethodDescriptor<Notice, Notice> method;
  private final CallOptions options;
  private final Metadata headers;
  private final Notice notice;
  private final BooleanSupplier callIsOpen;
  private final Consumer<@Nullable Notice> whenDone;
  private int tries;
  private @Nullable Notice answer;

  /** The call's own options and headers take a notice through the same checks and routing. */
  record Route(Channel channel, String service, CallOptions options, Metadata headers) {}

  private NoticeSender(
      Route route, Notice notice, BooleanSupplier callIsOpen, Consumer<@Nullable Notice> whenDone) {
    this.channel = route.channel();
    this.method = Notice.methodOf(route.service());
    // A blocking stub's executor runs only while the application waits, so use the channel's.
    // The call's limits on size are for its own messages.
    // If no connection is ready, the one that holds the call is draining, and takes no notice.
    this.options =
        route
            .options()
            .withExecutor(null)
            .withoutWaitForReady()
            .withMaxInboundMessageSize(MOST_BYTES)
            .withMaxOutboundMessageSize(MOST_BYTES)
            .withDeadlineAfter(PATIENCE_SECONDS, TimeUnit.SECONDS);
    this.headers = route.headers();
    this.notice = notice;
    this.callIsOpen = callIsOpen;
    this.whenDone = whenDone;
  }

  /** Gives {@code whenDone}, once, the answer, or null if the notice was not delivered. */
  static void send(
      Route route, Notice notice, BooleanSupplier callIsOpen, Consumer<@Nullable Notice> whenDone) {
    new NoticeSender(route, notice, callIsOpen, whenDone).attempt();
  }

  private void attempt() {
    tries++;
    // The application's context may be the very thing that was cancelled.
    Context.ROOT.run(
        () -> {
          ClientCall<Notice, Notice> call = channel.newCall(method, options);
          call.start(this, Headers.copy(headers));
          call.request(1);
          call.sendMessage(notice);
          call.halfClose();
        });
  }

  @Override
  public void onMessage(Notice received) {
    answer = received.call() == notice.call() ? received : null;
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    if (status.getCode() != Status.Code.NOT_FOUND || !callIsOpen.getAsBoolean()) {
      whenDone.accept(status.isOk() ? answer : null);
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
