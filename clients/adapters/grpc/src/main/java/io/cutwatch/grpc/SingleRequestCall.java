package io.cutwatch.grpc;

import io.grpc.ClientCall;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.Metadata;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Starts a call with one request at its half-close, so that the stamp in its headers covers all of
 * it. gRPC too flushes such a call only then, and stubs take all its steps in one go.
 */
final class SingleRequestCall<Q, R> extends SimpleForwardingClientCall<Q, R> {
  private static final long STARTED = -1;

  /** Responses that were asked for before the start. Any thread may ask. */
  private final AtomicLong credit = new AtomicLong();

  private final List<Runnable> steps = new ArrayList<>();

  SingleRequestCall(ClientCall<Q, R> stamped) {
    super(stamped);
  }

  @Override
  public void start(Listener<R> listener, Metadata headers) {
    inTurn(
        () -> {
          delegate().start(listener, headers);
          long asked = credit.getAndSet(STARTED);
          if (asked > 0) {
            delegate().request((int) Math.min(asked, Integer.MAX_VALUE));
          }
        });
  }

  @Override
  public void request(int responses) {
    if (responses < 0
        || credit.getAndUpdate(held -> held == STARTED ? held : held + responses) == STARTED) {
      delegate().request(responses);
    }
  }

  @Override
  public void setMessageCompression(boolean enabled) {
    inTurn(() -> delegate().setMessageCompression(enabled));
  }

  @Override
  public void sendMessage(Q message) {
    inTurn(() -> delegate().sendMessage(message));
  }

  @Override
  public boolean isReady() {
    return credit.get() != STARTED || delegate().isReady();
  }

  @Override
  public void halfClose() {
    takeSteps(steps.size());
    delegate().halfClose();
  }

  /** Only a call that has started tells its listener that it is closed. */
  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    takeSteps(Math.min(steps.size(), 1));
    delegate().cancel(message, cause);
  }

  private void inTurn(Runnable step) {
    if (credit.get() == STARTED) {
      step.run();
    } else {
      steps.add(step);
    }
  }

  private void takeSteps(int count) {
    List<Runnable> due = List.copyOf(steps.subList(0, count));
    steps.clear();
    due.forEach(Runnable::run);
  }
}
