package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerMethodDefinition;
import org.jspecify.annotations.Nullable;

/** Accepts what a client sends as it arrives, before the handler hears of it. */
final class StampedRequests<Q> extends ServerCall.Listener<Object> {
  private final Probe probe;
  private final Peer client;
  private final @Nullable CallTag tag;
  private final int attempt;
  private final boolean coveredByHeaders;
  private final SentStamps stampsInHeaders;
  private final Cancellation cancellation;
  private ServerCall.Listener<Q> handler = new ServerCall.Listener<>() {};
  private long steps;

  /**
   * Starts the method's handler.
   *
   * @param connection what to tell the client of it, by {@link Connections#idAtServer}
   */
  <R> StampedRequests(
      Probe probe,
      ServerMethodDefinition<Q, R> method,
      ServerCall<Object, Object> wire,
      Metadata headers,
      long connection) {
    var descriptor = method.getMethodDescriptor();
    this.probe = probe;
    if (!headers.containsKey(Headers.STAMP)) {
      Peer.OUTSIDER.acceptBare(probe, null);
    }
    client = Peer.accept(probe, headers);
    tag = CallTag.takeFrom(headers, descriptor);
    attempt = Attempts.takeNumberFrom(headers);
    coveredByHeaders = tag == null ? descriptor.getType().clientSendsOneMessage() : !tag.streams();
    SentStamps listed = SentStamps.takeFrom(headers);
    stampsInHeaders = tag == null ? new SentStamps() : listed;
    cancellation = new Cancellation(probe, client, tag);
    var call = new StampedServerCall<>(probe, descriptor, wire, tag, cancellation, connection);
    deliver(() -> handler = method.getServerCallHandler().startCall(call, headers));
  }

  @Override
  @SuppressWarnings("unchecked")
  public void onMessage(Object request) {
    long step = steps++;
    if (!EnvelopeMarshaller.wasStamped(request)) {
      acceptBare(step);
    }
    if (!EnvelopeMarshaller.NO_MESSAGE.equals(request)) {
      deliver(() -> handler.onMessage((Q) request));
    }
  }

  @Override
  public void onHalfClose() {
    // A client that always uses envelopes has sent this one's stamp ahead, if it was a new one.
    if (tag == null || !tag.always()) {
      acceptBare(steps);
    }
    deliver(handler::onHalfClose);
  }

  private void acceptBare(long step) {
    if (coveredByHeaders) {
      return;
    }
    byte[] stamp = stampsInHeaders.of(step);
    if (stamp == null) {
      client.acceptBare(probe, tag == null ? null : tag.idOfStep(step));
    } else {
      probe.accept(stamp);
    }
  }

  @Override
  public void onCancel() {
    cancellation.accept();
    deliver(handler::onCancel);
  }

  @Override
  public void onComplete() {
    deliver(handler::onComplete);
  }

  @Override
  public void onReady() {
    deliver(handler::onReady);
  }

  @Override
  public void onEvent(Object event) {
    deliver(() -> handler.onEvent(event));
  }

  /** An exception is left to gRPC, or to an interceptor outside the adapter, to answer. */
  private void deliver(Runnable callback) {
    try {
      cancellation.contextOfCallback().run(callback);
    } catch (RuntimeException | Error e) {
      cancellation.endedHere();
      if (tag != null) {
        probe.board().put(tag.idOfFailure(attempt), probe.stamp());
      }
      throw e;
    }
  }
}
