package io.cutwatch.grpc;

import io.cutwatch.probe.Probe;
import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.Deadline;
import io.grpc.InternalMetadata;
import io.grpc.Metadata;
import io.grpc.Status;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArraySet;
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

  /** The attempt's number, unless that is 0. */
  private static final Metadata.Key<byte[]> NUMBER = Headers.binaryKey("cutwatch-attempt");

  private final Probe probe;
  private final Connections connections;
  private final Route route;
  private final String service;
  private final CallTag call;
  private final @Nullable SentStamps sent;
  private final AtomicInteger begun = new AtomicInteger();

  /** A set, since gRPC may go on for long with attempts that find no connection. */
  private final Set<byte[]> stampsOfEnded = new CopyOnWriteArraySet<>();

  private final Map<Metadata, Integer> numberByTrailers =
      Collections.synchronizedMap(new IdentityHashMap<>(1));
  private volatile @Nullable Deadline deadline;
  private volatile int doubtsInStamp;
  private volatile byte @Nullable [] stampOfStart;
  private volatile @Nullable Thread starting;
  private volatile @Nullable Attributes transport;
  private volatile boolean connectionOpensEnvelopes;
  private volatile boolean answered;

  Attempts(
      Probe probe,
      Connections connections,
      Route route,
      String service,
      CallTag call,
      CallOptions options) {
    this.probe = probe;
    this.connections = connections;
    this.route = route;
    this.service = service;
    this.call = call;
    this.sent = call.streams() && !call.always() ? new SentStamps() : null;
    this.deadline = options.getDeadline();
  }

  static int takeNumberFrom(Metadata headers) {
    byte[] number = Headers.take(headers, NUMBER);
    return number == null || number.length != Integer.BYTES ? 0 : ByteBuffer.wrap(number).getInt();
  }

  /** Takes the stamp for the call's headers. Call {@link #started} before the caller goes on. */
  byte[] stampStart() {
    doubtsInStamp = route.doubts();
    byte[] stamp = probe.stamp();
    stampOfStart = stamp;
    starting = Thread.currentThread();
    return stamp;
  }

  void started() {
    starting = null;
  }

  /** A retry is news of how the attempts before it ended, here and at its server. */
  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata headers) {
    deadline = info.getCallOptions().getDeadline(); // A service config may have set it.
    List<byte[]> news = List.copyOf(stampsOfEnded);
    news.forEach(probe::accept);
    return new Attempt(
        begun.getAndIncrement(),
        info.getCallOptions(),
        InternalMetadata.headerCount(headers),
        news);
  }

  boolean isPastDeadline() {
    Deadline latest = deadline;
    return latest != null && latest.isExpired();
  }

  /** Whether a server sent these trailers. gRPC makes up others for a call that ends here. */
  boolean received(Metadata trailers) {
    return numberByTrailers.containsKey(trailers);
  }

  /** Returns null if it is not known which attempt ended the call with these trailers. */
  @Nullable Long idOfFailure(Metadata trailers) {
    Integer number = isFirst() ? Integer.valueOf(0) : numberByTrailers.get(trailers);
    return number == null ? null : call.idOfFailure(number);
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
    private final int number;
    private final CallOptions options;
    private final int fieldsBeforeCredentials;
    private final List<byte[]> news;
    private volatile byte @Nullable [] stampOfEnd;

    Attempt(int number, CallOptions options, int fieldsBeforeCredentials, List<byte[]> news) {
      this.number = number;
      this.options = options;
      this.fieldsBeforeCredentials = fieldsBeforeCredentials;
      this.news = news;
    }

    @Override
    public void streamCreated(Attributes connection, Metadata headers) {
      transport = connection;
      int doubts = route.use(probe, connection, options.isWaitForReady());
      if (!hadCredentials(headers)) {
        passOnNews(headers, doubts > doubtsInStamp);
      } else if (Thread.currentThread().equals(starting)) {
        // They are the program's code, and may have heard or changed anything.
        Headers.replace(headers, Headers.STAMP, probe.stamp());
      } else {
        // What is new may be their work, or that of a caller for which the request did not wait.
        passOnNews(headers, doubts > doubtsInStamp || !Arrays.equals(stampOfStart, probe.stamp()));
      }
      if (number > 0) {
        Headers.replace(headers, NUMBER, ByteBuffer.allocate(Integer.BYTES).putInt(number).array());
      }
      if (sent != null) {
        // In this order, each step is in the headers or sees that it may have an envelope.
        connectionOpensEnvelopes = connections.opensEnvelopes(connection, service);
        sent.putIn(headers);
      }
    }

    /** A channel's own credentials show only by the fields that they add. */
    private boolean hadCredentials(Metadata headers) {
      return options.getCredentials() != null
          || InternalMetadata.headerCount(headers) > fieldsBeforeCredentials;
    }

    private void passOnNews(Metadata headers, boolean mayLackMore) {
      for (byte[] stamp : news) {
        headers.put(Headers.STAMP, stamp.length <= MOST_PASSED_ON_BYTES ? stamp : LOST);
      }
      if (mayLackMore) {
        headers.put(Headers.STAMP, LOST);
      }
    }

    @Override
    public void inboundTrailers(Metadata trailers) {
      numberByTrailers.put(trailers, number);
      byte[] stamp = trailers.get(Headers.STAMP);
      stampOfEnd = stamp == null ? probe.board().get(call.idOfFailure(number)) : stamp;
    }

    @Override
    public void streamClosed(Status status) {
      if (!status.isOk()) {
        stampsOfEnded.add(Objects.requireNonNullElse(stampOfEnd, LOST));
      }
    }
  }
}
