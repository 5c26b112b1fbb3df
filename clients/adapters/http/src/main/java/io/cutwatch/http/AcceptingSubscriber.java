package io.cutwatch.http;

import java.io.InputStream;
import java.net.http.HttpResponse.BodySubscriber;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Flow;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Accepts a body's stamp just before the application learns anything of the body. That is on
 * arrival, unless the bytes only wait in the JDK's input stream, which fetches ahead.
 *
 * <p>That stream may lie behind any mapping, as in {@code ofLines}. It asks for one piece at the
 * start, and for the next when the application reads the first. So its second request is the moment
 * to accept, and the body's end waits for that, since a stream that has ended asks for nothing.
 */
final class AcceptingSubscriber<T> implements BodySubscriber<T> {
  private static final StackWalker STACK =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  /** What first gets the bytes. */
  private enum Receiver {
    APPLICATION,
    STREAM,
    /** The stream is behind a buffer, whose requests say nothing about reads. */
    BUFFER
  }

  private final BodySubscriber<T> body;
  private final Runnable accept;
  private final CompletableFuture<Void> streamWasRead = new CompletableFuture<>();
  private final CompletableFuture<Void> readsAreHidden = new CompletableFuture<>();
  private final AtomicBoolean anyArrived = new AtomicBoolean();
  private volatile Receiver receiver = Receiver.APPLICATION;

  /**
   * @param accept may be run more than once
   */
  AcceptingSubscriber(BodySubscriber<T> body, Runnable accept) {
    this.body = body;
    this.accept = accept;
  }

  @Override
  public void onSubscribe(Flow.Subscription subscription) {
    body.onSubscribe(new Requests(subscription));
  }

  @Override
  public void onNext(List<ByteBuffer> bytes) {
    arrived();
    body.onNext(bytes);
  }

  @Override
  public void onComplete() {
    end(body::onComplete);
  }

  @Override
  public void onError(Throwable failure) {
    end(() -> body.onError(failure));
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void end(Runnable signal) {
    boolean isEmpty = arrived();
    if (receiver != Receiver.STREAM) {
      signal.run();
      return;
    }
    if (isEmpty) {
      body.onNext(List.of(ByteBuffer.allocate(0))); // So that a read asks for more.
    }
    streamWasRead.thenRun(signal);
  }

  /** Returns whether this is the first arrival. */
  @SuppressWarnings("FutureReturnValueIgnored")
  private boolean arrived() {
    if (anyArrived.getAndSet(true)) {
      return false;
    }
    switch (receiver) {
      case APPLICATION -> accept.run();
      case BUFFER -> readsAreHidden.thenRun(accept);
      case STREAM -> {}
    }
    return true;
  }

  @Override
  @SuppressWarnings("unchecked") // The JDK offers its stream only as an InputStream.
  public CompletionStage<T> getBody() {
    return body.getBody()
        .thenApply(
            result -> {
              if (result != null && isJdksStream(result.getClass())) {
                return (T) new AcceptingStream((InputStream) result, accept);
              }
              readsAreHidden.complete(null);
              return result;
            });
  }

  private static boolean isOfJdk(Class<?> type) {
    return type.getModule().equals(BodySubscriber.class.getModule());
  }

  private static boolean isJdksStream(Class<?> type) {
    return isOfJdk(type) && InputStream.class.isAssignableFrom(type);
  }

  /** The JDK's subscribers do not show what they wrap, but their first request shows who asks. */
  private static Receiver whoAsks() {
    List<Class<?>> callers =
        STACK.walk(
            frames ->
                frames
                    .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                    .dropWhile(AcceptingSubscriber::isOurs)
                    .takeWhile(type -> !isOurs(type))
                    .toList());
    if (!callers.stream().allMatch(AcceptingSubscriber::isOfJdk)
        || callers.stream().noneMatch(AcceptingSubscriber::isJdksStream)) {
      return Receiver.APPLICATION;
    }
    return isJdksStream(callers.get(0)) ? Receiver.STREAM : Receiver.BUFFER;
  }

  private static boolean isOurs(Class<?> type) {
    return type.getNestHost().equals(AcceptingSubscriber.class);
  }

  private final class Requests implements Flow.Subscription {
    private final Flow.Subscription subscription;
    private final AtomicBoolean asked = new AtomicBoolean();

    Requests(Flow.Subscription subscription) {
      this.subscription = subscription;
    }

    @Override
    public void request(long pieces) {
      if (!asked.getAndSet(true)) {
        receiver = whoAsks();
      } else if (receiver == Receiver.STREAM) {
        accept.run();
        streamWasRead.complete(null);
      }
      subscription.request(pieces);
    }

    @Override
    public void cancel() {
      subscription.cancel();
    }
  }
}
