package io.cutwatch.grpc;

import io.cutwatch.grpc.BlockingStubs.ListenerMethod;
import io.cutwatch.grpc.BlockingStubs.Stub;
import io.cutwatch.probe.Probe;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client's end of a call.
 *
 * <p>A call with one request stays here until its half-close, so that one stamp in the headers
 * covers all of it. A stream of requests waits for the server to agree to envelopes. Its
 * half-close, and any cancellation, follow a {@link Notice}.
 *
 * <p>Notices would triple the cost of a short stream, so a stream too waits, but only for a moment.
 * If it is half-closed by then and all its stamps are equal, it leaves as one request does.
 */
final class StampedClientCall<Q, R> extends ClientCall<Q, R> {
  private final Probe probe;
  private final MethodDescriptor<Q, R> method;
  private final CallOptions options;
  private final Channel channel;
  private final Executor afterAMoment;
  private final Context context = Context.current();
  private final Context.CancellationListener onContextCancelled = unused -> contextCancelled();
  private final ClientCall<Object, Object> wire;
  private final Outbox outbox = new Outbox(this::stepFailed);

  private volatile CallTag tag;
  private volatile byte @Nullable [] streamStartStamp;
  private volatile @Nullable Responses responses;
  private volatile @Nullable Stub blocking;
  private Metadata headers = new Metadata();
  private final List<Integer> requestsBeforeStart = new ArrayList<>();
  private volatile boolean started;
  private boolean serverOpensEnvelopes;
  private volatile boolean cancelled;
  private volatile boolean closed;

  StampedClientCall(
      Probe probe,
      MethodDescriptor<Q, R> method,
      CallOptions options,
      Channel channel,
      Executor afterAMoment) {
    this.probe = probe;
    this.method = method;
    this.options = options;
    this.channel = channel;
    this.afterAMoment = afterAMoment;
    this.tag = CallTag.forNewCall(method.getType());
    this.wire = newWireCall();
  }

  /** Keeps the context's values and deadline, but leaves its cancellation to this class. */
  @SuppressWarnings("unchecked")
  private ClientCall<Object, Object> newWireCall() {
    Deadline inherited = context.getDeadline();
    Deadline own = options.getDeadline();
    boolean inherit = inherited != null && (own == null || inherited.isBefore(own));
    Context detached = context.isCancelled() ? context : context.fork();
    Context previous = detached.attach();
    try {
      return channel.newCall(
          tag.opensEnvelopes()
              ? EnvelopeMarshaller.around(method)
              : (MethodDescriptor<Object, Object>) method,
          inherit ? options.withDeadline(inherited) : options);
    } finally {
      detached.detach(previous);
    }
  }

  @Override
  public void start(Listener<R> listener, Metadata applicationHeaders) {
    headers = applicationHeaders;
    if (tag.opensEnvelopes()) {
      blocking = BlockingStubs.replaceQueue(listener);
    }
    responses = new Responses(listener);
    context.addListener(onContextCancelled, Runnable::run);
    if (tag.streams()) {
      streamStartStamp = probe.stamp();
      afterAMoment.execute(() -> outbox.now(this::startOnWire));
    }
  }

  private void startOnWire() {
    if (started) {
      return;
    }
    Metadata stamped =
        Headers.stamped(headers, Objects.requireNonNullElseGet(streamStartStamp, probe::stamp));
    tag.putIn(stamped, method);
    started = true;
    wire.start(Objects.requireNonNull(responses, "the call has not been started"), stamped);
    requestsBeforeStart.forEach(wire::request);
  }

  @Override
  public void request(int messages) {
    outbox.now(
        () -> {
          if (started) {
            wire.request(messages);
          } else {
            requestsBeforeStart.add(messages);
          }
        });
  }

  @Override
  public void setMessageCompression(boolean enabled) {
    outbox.add(() -> wire.setMessageCompression(enabled));
  }

  @Override
  public void sendMessage(Q message) {
    Stub stub = blocking;
    if (stub != null) {
      stub.queue().writeSent();
    }
    if (tag.streams()) {
      Envelope envelope = new Envelope(probe.stamp(), message);
      startUnlessCovered(envelope.stamp());
      outbox.add(() -> wire.sendMessage(serverOpensEnvelopes ? envelope : message));
    } else {
      outbox.add(() -> wire.sendMessage(message));
    }
  }

  @Override
  public void halfClose() {
    if (!tag.streams()) {
      leaveWhole();
      return;
    }
    byte[] stamp = probe.stamp();
    startUnlessCovered(stamp);
    outbox.now(
        () -> {
          if (started) {
            halfCloseInTurn(stamp);
          } else {
            tag = tag.coveredByHeaders();
            leaveWhole();
          }
        });
  }

  private void leaveWhole() {
    outbox.release(this::startOnWire, wire::halfClose);
  }

  private void startUnlessCovered(byte[] stamp) {
    if (!started && !Arrays.equals(stamp, streamStartStamp)) {
      outbox.now(this::startOnWire);
    }
  }

  private void halfCloseInTurn(byte[] stamp) {
    outbox.add(
        () -> {
          if (serverOpensEnvelopes) {
            sendNotice(Notice.Kind.HALF_CLOSE, stamp, unused -> outbox.add(wire::halfClose));
          } else {
            wire.halfClose();
          }
        });
  }

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    cancelled = true;
    byte[] stamp = probe.stamp();
    Runnable cancelOnWire = () -> wire.cancel(message, cause);
    outbox.abandon(
        () -> {
          if (streamStartStamp != null) {
            startOnWire(); // The stamp in its headers is too old to cover the cancellation.
          }
          if (started && !closed) {
            sendNotice(Notice.Kind.CANCEL, stamp, unused -> outbox.now(cancelOnWire));
            return;
          }
          if (responses != null) {
            // Only a call that has started tells its listener that it is closed.
            startOnWire();
          }
          cancelOnWire.run();
        });
  }

  private void contextCancelled() {
    Deadline deadline = context.getDeadline();
    if (deadline == null || !deadline.isExpired()) {
      cancel("io.grpc.Context was cancelled", context.cancellationCause());
    }
  }

  private void stepFailed(Throwable failure) {
    outbox.abandon(() -> wire.cancel("Failed to send", failure));
  }

  private void sendNotice(Notice.Kind kind, byte[] stamp, Consumer<Boolean> whenDone) {
    String service = Objects.requireNonNullElse(method.getServiceName(), "");
    NoticeSender.send(
        new NoticeSender.Route(channel, service, options, headers),
        new Notice(kind, tag.id(), stamp),
        () -> !closed,
        whenDone);
  }

  @Override
  public boolean isReady() {
    Stub stub = blocking;
    if (stub != null) {
      stub.queue().writeBegan();
    }
    return tag.streams() ? !outbox.isHeld() && wire.isReady() : !started || wire.isReady();
  }

  @Override
  public Attributes getAttributes() {
    return wire.getAttributes();
  }

  /** Accepts each stamp just before the application is given what it came with. */
  private final class Responses extends Listener<Object> {
    private final Listener<R> application;
    private boolean askedAboutEnvelopes;
    private boolean headersCoverMessage;
    private boolean countedUnstamped;

    Responses(Listener<R> application) {
      this.application = application;
    }

    @Override
    public void onHeaders(Metadata received) {
      byte[] stamp = Headers.takeStamp(received);
      if (stamp != null) {
        accept(ListenerMethod.HEADERS, stamp);
        headersCoverMessage = !tag.opensEnvelopes();
      }
      deliver(() -> application.onHeaders(received));
    }

    @Override
    @SuppressWarnings("unchecked")
    public void onMessage(Object received) {
      if (cancelled) {
        return;
      }
      if (received instanceof Envelope envelope) {
        accept(ListenerMethod.MESSAGE, envelope.stamp());
        deliver(() -> application.onMessage((R) envelope.message()));
        return;
      }
      if (!headersCoverMessage) {
        countedUnstamped = true;
        accept(ListenerMethod.MESSAGE, null);
      }
      deliver(() -> application.onMessage((R) received));
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      closed = true;
      outbox.abandon(() -> {});
      context.removeListener(onContextCancelled);
      byte[] stamp = Headers.takeStamp(trailers);
      if (cancelled && status.getCode() != Status.Code.CANCELLED) {
        // The server finished while the notice was out, but its last messages were dropped.
        deliverClose(Status.CANCELLED, new Metadata());
        return;
      }
      boolean endedHere = cancelled || status.getCode() == Status.Code.DEADLINE_EXCEEDED;
      if (stamp != null || !(endedHere || countedUnstamped)) {
        accept(ListenerMethod.CLOSE, stamp);
      }
      deliverClose(status, trailers);
    }

    private void deliverClose(Status status, Metadata trailers) {
      Stub stub = blocking;
      if (stub != null && stub.intercepted().contains(ListenerMethod.CLOSE)) {
        stub.queue().acceptAll(); // The stream may go on, if the interceptor retries.
      } else if (stub != null) {
        stub.queue().streamEnded(status.isOk());
      }
      deliver(() -> application.onClose(status, trailers));
    }

    @Override
    public void onReady() {
      if (tag.streams() && !askedAboutEnvelopes) {
        // Asked only now, so that the time taken to connect does not count against the notice.
        askedAboutEnvelopes = true;
        sendNotice(Notice.Kind.SEND_ENVELOPES, new byte[0], this::answered);
      } else if (!outbox.isHeld()) {
        deliver(application::onReady);
      }
    }

    /** An interceptor is the application's code too, and hears a response as it arrives. */
    private void accept(ListenerMethod callback, byte @Nullable [] stamp) {
      Stub stub = blocking;
      if (stub == null) {
        probe.accept(stamp);
        return;
      }
      stub.queue().defer(() -> probe.accept(stamp));
      if (stub.intercepted().contains(callback)) {
        stub.queue().acceptAll();
      }
    }

    private void answered(boolean agreed) {
      Executor executor =
          Objects.requireNonNullElse(options.getExecutor(), ForkJoinPool.commonPool());
      outbox.release(
          () -> serverOpensEnvelopes = agreed, () -> executor.execute(this::readyAtLast));
    }

    private synchronized void readyAtLast() {
      try {
        if (!closed) {
          deliver(application::onReady);
        }
      } catch (RuntimeException e) {
        cancel("Failed to call onReady.", e);
      }
    }

    /** A listener is called by one thread at a time, and {@link #readyAtLast} is a second one. */
    private synchronized void deliver(Runnable callback) {
      context.run(callback);
    }
  }
}
