package io.cutwatch.grpc;

import io.cutwatch.grpc.EnvelopeMarshaller.Outgoing;
import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.ForwardingClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.Arrays;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** The client's end of a call. Each step goes on to gRPC at once, on its caller's thread. */
final class StampedClientCall<Q, R> extends ForwardingClientCall<Q, R> {
  private final Probe probe;
  private final MethodDescriptor<Q, R> method;
  private final CallTag tag;
  private final Context context = Context.current();
  private final Context.CancellationListener onContextCancelled = unused -> cancelling();
  private final Attempts attempts;
  private final ClientCall<Object, Object> wire;
  private byte @Nullable [] lastStamp;
  private long steps;
  private boolean halfClosed;
  private volatile boolean cancelled;

  StampedClientCall(
      Probe probe,
      Envelopes envelopes,
      Connections connections,
      MethodDescriptor<Q, R> method,
      CallOptions options,
      Channel channel) {
    this.probe = probe;
    this.method = method;
    this.tag =
        new CallTag(
            ThreadLocalRandom.current().nextLong(),
            !method.getType().clientSendsOneMessage(),
            envelopes == Envelopes.ALWAYS);
    String service = Objects.requireNonNullElse(method.getServiceName(), "");
    this.attempts =
        new Attempts(
            probe, connections, connections.routeTo(channel.authority()), service, tag, options);
    this.wire =
        channel.newCall(
            EnvelopeMarshaller.around(method, probe), options.withStreamTracerFactory(attempts));
  }

  @Override
  @SuppressWarnings("unchecked")
  protected ClientCall<Q, R> delegate() {
    return (ClientCall<Q, R>) wire;
  }

  @Override
  public void start(Listener<R> listener, Metadata headers) {
    lastStamp = attempts.stampStart();
    Metadata stamped = Headers.stamped(headers, lastStamp);
    tag.putIn(stamped, method);
    // gRPC adds its own listener later, so the stamp is on the board before it cancels.
    context.addListener(onContextCancelled, Runnable::run);
    wire.start(new StampedResponses<>(probe, listener, attempts, this::ended), stamped);
    attempts.started();
  }

  @Override
  public void sendMessage(Q message) {
    if (!tag.streams()) {
      wire.sendMessage(message);
      return;
    }
    Outgoing request = nextStep(message);
    if (serverOpensEnvelopes()) {
      wire.sendMessage(request);
    } else {
      probe.board().put(request.id(), request.stamp());
      wire.sendMessage(message);
    }
  }

  @Override
  public void halfClose() {
    if (tag.streams() && !halfClosed) {
      byte[] before = lastStamp;
      Outgoing halfClose = nextStep(EnvelopeMarshaller.NO_MESSAGE);
      if (!tag.always()) {
        probe.board().put(halfClose.id(), halfClose.stamp());
      } else if (!Arrays.equals(before, halfClose.stamp())) {
        wire.sendMessage(halfClose);
      }
    }
    halfClosed = true;
    wire.halfClose();
  }

  private Outgoing nextStep(Object message) {
    byte[] stamp = probe.stamp();
    lastStamp = stamp;
    attempts.list(stamp);
    return new Outgoing(
        message, stamp, tag.idOfStep(steps++), tag.always(), this::serverOpensEnvelopes);
  }

  private boolean serverOpensEnvelopes() {
    return tag.always() || attempts.serverOpensEnvelopes();
  }

  @Override
  public void cancel(@Nullable String message, @Nullable Throwable cause) {
    cancelling();
    wire.cancel(message, cause);
  }

  /** Only the first cancellation leaves, so a later one's stamp would say too much. */
  private void cancelling() {
    if (!cancelled) {
      probe.board().put(tag.idOfCancellation(), probe.stamp());
      cancelled = true;
    }
  }

  /** Returns whether this end had cancelled the call, or its context was about to. */
  private boolean ended() {
    context.removeListener(onContextCancelled);
    Deadline deadline = context.getDeadline();
    return cancelled || (deadline != null && deadline.isExpired());
  }
}
