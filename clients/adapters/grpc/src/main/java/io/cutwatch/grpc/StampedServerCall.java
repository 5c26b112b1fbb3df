package io.cutwatch.grpc;

import io.cutwatch.grpc.EnvelopeMarshaller.Outgoing;
import io.cutwatch.probe.Probe;
import io.grpc.ForwardingServerCall;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Stamps what a server sends. Each step goes on to gRPC at once, on its caller's thread. */
final class StampedServerCall<Q, R> extends ForwardingServerCall<Q, R> {
  /** Before grpc-java 1.48, a method's one response was flushed at once. */
  private static final boolean GRPC_KEEPS_SOLE_RESPONSE = !isGrpcBefore48();

  private final Probe probe;
  private final MethodDescriptor<Q, R> method;
  private final ServerCall<Object, Object> wire;
  private final @Nullable CallTag tag;
  private final Cancellation cancellation;
  private final long connection;
  private @Nullable ServerTag answer;
  private long responses;

  /**
   * @param connection what to tell the client of it, by {@link Connections#idAtServer}
   */
  StampedServerCall(
      Probe probe,
      MethodDescriptor<Q, R> method,
      ServerCall<Object, Object> wire,
      @Nullable CallTag tag,
      Cancellation cancellation,
      long connection) {
    this.probe = probe;
    this.method = method;
    this.wire = wire;
    this.tag = tag;
    this.cancellation = cancellation;
    this.connection = connection;
  }

  @Override
  @SuppressWarnings("unchecked")
  protected ServerCall<Q, R> delegate() {
    return (ServerCall<Q, R>) wire;
  }

  @Override
  public MethodDescriptor<Q, R> getMethodDescriptor() {
    return method;
  }

  @Override
  public void sendHeaders(Metadata headers) {
    Metadata stamped = Headers.stamped(headers, probe.stamp());
    if (tag != null) {
      boolean atClose =
          GRPC_KEEPS_SOLE_RESPONSE && method.getType().serverSendsOneMessage() && isOnASocket();
      answer = new ServerTag(atClose, ThreadLocalRandom.current().nextLong(), connection);
      answer.putIn(stamped);
    }
    wire.sendHeaders(stamped);
  }

  @Override
  public void sendMessage(R message) {
    if (tag == null || answer == null || answer.atClose()) {
      wire.sendMessage(message);
      return;
    }
    long id = answer.idOfResponse(responses++);
    Outgoing response = new Outgoing(message, probe.stamp(), id, tag.always(), () -> true);
    EnvelopeMarshaller.enclosing(response, () -> wire.sendMessage(message));
  }

  @Override
  public void close(Status status, Metadata trailers) {
    cancellation.endedHere();
    Metadata stamped = Headers.stamped(trailers, probe.stamp());
    if (tag != null && answer == null) {
      new ServerTag(false, 0, connection).putIn(stamped);
    }
    wire.close(status, stamped);
  }

  @Override
  public boolean isCancelled() {
    boolean cancelled = wire.isCancelled();
    if (cancelled) {
      cancellation.accept();
    }
    return cancelled;
  }

  /** The in-process transport has no buffer to flush. */
  private boolean isOnASocket() {
    SocketAddress client = wire.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR);
    return client instanceof InetSocketAddress
        || (client != null && client.getClass().getName().endsWith("DomainSocketAddress"));
  }

  /** A jar that bundles gRPC has a manifest of its own, and is taken to be newer. */
  private static boolean isGrpcBefore48() {
    Package api = ServerCall.class.getPackage();
    return "grpc-api".equals(api.getImplementationTitle())
        && String.valueOf(api.getImplementationVersion()).matches("1\\.4[0-7]\\..*");
  }
}
