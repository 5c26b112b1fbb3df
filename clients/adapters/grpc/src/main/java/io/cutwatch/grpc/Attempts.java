package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Attributes;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * The streams that carry one call. gRPC retries and hedges beneath every interceptor, and each
 * attempt may reach another server. Thread-safe.
 */
final class Attempts extends ClientStreamTracer.Factory {
  /** What a sender puts in place of a stamp that it does not have. */
  private static final byte[] LOST = {(byte) 0xff};

  /** Headers have a limit, which a few more vector stamps could pass. */
  private static final int MOST_PASSED_ON_BYTES = 256;

  private final Probe probe;
  private final Connections connections;
  private final String service;
  private final @Nullable SentStamps sent;
  private final AtomicInteger begun = new AtomicInteger();
  private final List<byte[]> stampsOfEnded = new CopyOnWriteArrayList<>();
  private volatile @Nullable Attributes transport;
  private volatile boolean connectionOpensEnvelopes;
  private volatile boolean answered;

  /**
   * @param listsSteps the call has a stream of requests, whose stamps may need the headers
   */
  Attempts(Probe probe, Connections connections, String service, boolean listsSteps) {
    this.probe = probe;
    this.connections = connections;
    this.service = service;
    this.sent = listsSteps ? new SentStamps() : null;
  }

  /** A retry is news of how the attempts before it ended, here and at its server. */
  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata headers) {
    begun.incrementAndGet();
    for (byte[] stamp : stampsOfEnded) {
      probe.accept(stamp);
      headers.put(Headers.STAMP, stamp.length <= MOST_PASSED_ON_BYTES ? stamp : LOST);
    }
    return new Attempt();
  }

  /** Call this with the tag that the listener gets. gRPC has then given up every other attempt. */
  void answeredWith(ServerTag tag) {
    answered = true;
    Attributes connected = transport;
    if (connected != null && isFirst()) {
      connections.learn(connected, service, tag.connection());
    }
  }

  /** Keeps the next step's stamp for the headers of any attempt that has yet to connect. */
  void list(byte[] stamp) {
    if (sent != null && !answered) {
      sent.add(stamp);
    }
  }

  boolean isFirst() {
    return begun.get() == 1;
  }

  /** Whether a message that is marshalled now can reach only a server that opens envelopes. */
  boolean serverOpensEnvelopes() {
    return answered || (connectionOpensEnvelopes && isFirst());
  }

  private final class Attempt extends ClientStreamTracer {
    private volatile boolean connected;
    private volatile byte @Nullable [] stampOfEnd;

    @Override
    public void streamCreated(Attributes connection, Metadata headers) {
      connected = true;
      transport = connection;
      if (sent != null) {
        // In this order, each step is in the headers or sees that it may have an envelope.
        connectionOpensEnvelopes = connections.opensEnvelopes(connection, service);
        sent.putIn(headers);
      }
    }

    @Override
    public void inboundTrailers(Metadata trailers) {
      stampOfEnd = trailers.get(Headers.STAMP);
    }

    @Override
    public void streamClosed(Status status) {
      if (connected && !status.isOk()) {
        stampsOfEnded.add(Objects.requireNonNullElse(stampOfEnd, LOST));
      }
    }
  }
}
