package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.ForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The server's end of a call.
 *
 * <p>A stream's responses go in envelopes, if the client opens them. A unary call's headers wait
 * for its one message, so that their stamp covers it.
 */
final class StampedServerCall<Q, R> extends ForwardingServerCall<Q, R> {
  private static final Status FAILED =
      Status.UNKNOWN.withDescription("Application error processing RPC");

  private final Probe probe;
  private final MethodDescriptor<Q, R> method;
  private final ServerCall<Object, Object> wire;
  private final @Nullable CallTag tag;
  private final Map<Long, StampedServerCall<?, ?>> openCalls;
  private final Map<Long, byte[]> stampsOfBareRequests = new ConcurrentHashMap<>();

  private @Nullable Metadata waitingHeaders;
  private volatile boolean closed;
  private volatile boolean cancellationIsStamped;
  private volatile byte @Nullable [] halfCloseStamp;
  private volatile @Nullable LostHalfClose lostHalfClose;

  StampedServerCall(
      Probe probe,
      MethodDescriptor<Q, R> method,
      ServerCall<Object, Object> wire,
      @Nullable CallTag tag,
      Map<Long, StampedServerCall<?, ?>> openCalls) {
    this.probe = probe;
    this.method = method;
    this.wire = wire;
    this.tag = tag;
    this.openCalls = openCalls;
  }

  Listener<Object> start(ServerCallHandler<Q, R> handler, Metadata headers) {
    probe.accept(Headers.takeStamp(headers));
    SentStamps replayed = SentStamps.takeFrom(headers);
    if (tag != null) {
      long id = tag.id();
      openCalls.put(id, this);
      // A call's context is cancelled when the call ends, in whatever way.
      Context.current().addListener(ended -> openCalls.remove(id, this), Runnable::run);
    }
    try {
      return new Requests(
          handler.startCall(this, headers), tag == null ? new SentStamps() : replayed);
    } catch (RuntimeException e) {
      throw afterFailure(e, Status.fromThrowable(e));
    } catch (Error e) {
      closeAfterFailure(Status.fromThrowable(e));
      throw e;
    }
  }

  void take(Notice notice) {
    switch (notice.kind()) {
      case SEND_ENVELOPES -> {}
      // Kept for later: the application may still have messages to read first.
      case MESSAGE -> stampsOfBareRequests.put(notice.message(), notice.stamp());
      case HALF_CLOSE -> halfCloseStamp = notice.stamp();
      // Accepted now: the application can see a cancellation in its context, with no callback.
      case CANCEL -> {
        probe.accept(notice.stamp());
        cancellationIsStamped = true;
      }
    }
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
    waitingHeaders = headers;
    if (tag == null || tag.opensEnvelopes()) {
      sendWaitingHeaders();
    }
  }

  @Override
  public void sendMessage(R message) {
    sendWaitingHeaders();
    if (tag == null || !tag.opensEnvelopes()) {
      wire.sendMessage(message);
      return;
    }
    byte[] stamp = stamp();
    Outgoing.Contents contents;
    try {
      contents = Outgoing.Contents.of(method.getResponseMarshaller(), message);
    } catch (RuntimeException e) {
      // gRPC is to meet the failure itself, as it would without the adapter.
      wire.sendMessage(
          new Outgoing(
              () -> {
                throw e;
              }));
      return;
    }
    if (!contents.mayNotFitWith(stamp)) {
      wire.sendMessage(contents.enclosed(stamp, () -> true));
      return;
    }
    // gRPC allows a client's stream only one response, which the headers' stamp must then serve.
    if (tag.opens() == CallTag.Opens.ALL && !method.getType().serverSendsOneMessage()) {
      wire.sendMessage(Outgoing.stampAhead(stamp));
    }
    wire.sendMessage(contents.bare());
  }

  @Override
  public void close(Status status, Metadata trailers) {
    sendWaitingHeaders();
    closed = true;
    wire.close(status, Headers.stamped(trailers, stamp()));
  }

  private byte[] stamp() {
    LostHalfClose lost = lostHalfClose;
    return lost == null ? probe.stamp() : lost.stampForAnswer();
  }

  private void sendWaitingHeaders() {
    Metadata headers = waitingHeaders;
    if (headers != null) {
      waitingHeaders = null;
      Metadata stamped = Headers.stamped(headers, stamp());
      if (tag != null) {
        SoleResponse.announce(wire, stamped);
      }
      wire.sendHeaders(stamped);
    }
  }

  private RuntimeException afterFailure(RuntimeException failure, Status status) {
    return closeAfterFailure(status) ? failure : HandlerFailures.withStamp(failure, this::stamp);
  }

  /**
   * gRPC would close the call with the same status, but beneath this adapter and so unstamped.
   * Returns false if an interceptor may have another answer, and the call is left to it.
   */
  private boolean closeAfterFailure(Status status) {
    if (!closed && HandlerFailures.reachGrpcItself()) {
      close(status, new Metadata());
    }
    return closed;
  }

  /** Accepts each stamp just before the application is given what it came with. */
  private final class Requests extends Listener<Object> {
    private final Listener<Q> application;
    private final boolean coveredByHeaders =
        tag == null ? method.getType().clientSendsOneMessage() : !tag.streams();
    private final SentStamps replayed;
    private long messagesReceived;

    Requests(Listener<Q> application, SentStamps replayed) {
      this.replayed = replayed;
      this.application = application;
    }

    @Override
    @SuppressWarnings("unchecked")
    public void onMessage(Object received) {
      long step = messagesReceived++;
      byte[] announced = stampsOfBareRequests.remove(step);
      if (received instanceof Envelope envelope) {
        probe.accept(envelope.stamp());
        Q message = (Q) Objects.requireNonNull(envelope.message(), "an envelope with no request");
        deliver(() -> application.onMessage(message));
        return;
      }
      if (!coveredByHeaders) {
        acceptBare(announced != null ? announced : replayed.of(step));
      }
      deliver(() -> application.onMessage((Q) received));
    }

    @Override
    public void onHalfClose() {
      if (!coveredByHeaders) {
        byte[] announced = halfCloseStamp;
        byte[] stamp = announced != null ? announced : replayed.of(messagesReceived);
        probe.accept(stamp);
        if (stamp == null && tag != null) {
          deliverLostHalfClose();
          return;
        }
      }
      deliver(application::onHalfClose);
    }

    private void deliverLostHalfClose() {
      LostHalfClose lost = new LostHalfClose(probe, () -> closed);
      lostHalfClose = lost;
      lost.deliver(() -> deliver(application::onHalfClose));
    }

    /** A client with the adapter stamps every request, so a stamp that is not here was lost. */
    private void acceptBare(byte @Nullable [] stamp) {
      if (stamp == null && tag != null) {
        probe.acceptLost();
      } else {
        probe.accept(stamp);
      }
    }

    @Override
    public void onCancel() {
      Deadline deadline = Context.current().getDeadline();
      if (!cancellationIsStamped && (deadline == null || !deadline.isExpired())) {
        Headers.countUnstamped(probe);
      }
      application.onCancel();
    }

    @Override
    public void onComplete() {
      application.onComplete();
    }

    @Override
    public void onReady() {
      deliver(application::onReady);
    }

    @Override
    public void onEvent(Object event) {
      deliver(() -> application.onEvent(event));
    }

    private void deliver(Runnable callback) {
      try {
        callback.run();
      } catch (RuntimeException e) {
        throw afterFailure(e, FAILED.withCause(e));
      } catch (Error e) {
        closeAfterFailure(FAILED.withCause(e));
        throw e;
      }
    }
  }
}
