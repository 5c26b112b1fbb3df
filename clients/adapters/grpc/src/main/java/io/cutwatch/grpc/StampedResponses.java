package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.ClientCall;
import io.grpc.ForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Accepts what a server sends as it arrives, before the client's listener hears of it. */
final class StampedResponses<R> extends ForwardingClientCallListener<Object> {
  private final Probe probe;
  private final ClientCall.Listener<R> application;
  private final Attempts attempts;
  private final BooleanSupplier onEnd;
  private @Nullable Peer server;
  private @Nullable ServerTag serverTag;
  private long responses;
  private @Nullable Runnable responseBeforeTrailers;

  /**
   * @param onEnd hears of the call's end, and returns whether the client had cancelled it
   */
  StampedResponses(
      Probe probe, ClientCall.Listener<R> application, Attempts attempts, BooleanSupplier onEnd) {
    this.probe = probe;
    this.application = application;
    this.attempts = attempts;
    this.onEnd = onEnd;
  }

  @Override
  @SuppressWarnings("unchecked")
  protected ClientCall.Listener<Object> delegate() {
    return (ClientCall.Listener<Object>) application;
  }

  @Override
  public void onHeaders(Metadata headers) {
    server = Peer.accept(probe, headers);
    takeTag(headers);
    application.onHeaders(headers);
  }

  private void takeTag(Metadata metadata) {
    serverTag = ServerTag.takeFrom(metadata);
    if (serverTag != null) {
      attempts.answeredWith(serverTag);
    }
  }

  @Override
  public void onMessage(Object response) {
    boolean atClose = serverTag != null && serverTag.atClose();
    if (!EnvelopeMarshaller.wasStamped(response) && !atClose && server != null) {
      server.acceptBare(probe, serverTag == null ? null : serverTag.idOfResponse(responses));
    }
    responses++;
    if (atClose) {
      // They left in the same write, and are right behind it.
      responseBeforeTrailers = () -> delegate().onMessage(response);
    } else {
      delegate().onMessage(response);
    }
  }

  @Override
  public void onClose(Status status, Metadata trailers) {
    takeTag(trailers);
    byte[] stamp = Headers.take(trailers, Headers.STAMP);
    boolean hasTimedOut =
        status.getCode() == Status.Code.DEADLINE_EXCEEDED && attempts.isPastDeadline();
    boolean endedHere = (onEnd.getAsBoolean() || hasTimedOut) && !attempts.received(trailers);
    if (stamp != null) {
      probe.accept(stamp);
    } else if (!endedHere || responseBeforeTrailers != null) {
      acceptBareEnd(status, trailers);
    }
    try {
      if (responseBeforeTrailers != null) {
        responseBeforeTrailers.run();
      }
    } catch (RuntimeException | Error e) {
      // As gRPC answers a listener that throws.
      application.onClose(
          Status.CANCELLED.withCause(e).withDescription("Failed to read message."), new Metadata());
      return;
    }
    application.onClose(status, trailers);
  }

  /** A failure with no headers may be an insider's, from outside its adapter or its connection. */
  private void acceptBareEnd(Status status, Metadata trailers) {
    if (server == null ? !status.isOk() : server == Peer.INSIDER) {
      Peer.INSIDER.acceptBare(probe, attempts.idOfFailure(trailers));
    } else if (responses == 0) {
      Peer.OUTSIDER.acceptBare(probe, null);
    }
  }
}
