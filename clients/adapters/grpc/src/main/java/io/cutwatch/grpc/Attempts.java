package io.cutwatch.grpc;

import io.grpc.Attributes;
import io.grpc.CallOptions;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The streams that carry one call. gRPC retries and hedges beneath every interceptor, and each
 * attempt may reach another server, so each has an id of its own. Thread-safe.
 */
final class Attempts extends ClientStreamTracer.Factory {
  private final List<Attempt> open = new CopyOnWriteArrayList<>();
  private final BiConsumer<Attempt, Metadata> onBegin;
  private final Runnable onHeadersLeft;
  private final Runnable onEnd;
  private volatile byte @Nullable [] cancellationStamp;

  /**
   * @param onBegin may change the attempt's headers. It runs before any message is replayed
   */
  Attempts(BiConsumer<Attempt, Metadata> onBegin, Runnable onHeadersLeft, Runnable onEnd) {
    this.onHeadersLeft = onHeadersLeft;
    this.onBegin = onBegin;
    this.onEnd = onEnd;
  }

  @Override
  public ClientStreamTracer newClientStreamTracer(
      ClientStreamTracer.StreamInfo info, Metadata headers) {
    Attempt attempt = new Attempt(info.getCallOptions());
    open.add(attempt);
    onBegin.accept(attempt, headers);
    return attempt;
  }

  /** The attempt that gets every message, or null between retries and among hedges. */
  @Nullable Attempt sole() {
    List<Attempt> now = List.copyOf(open);
    return now.size() == 1 ? now.get(0) : null;
  }

  /**
   * Returns the open attempts that a server may know of. Any other may still connect before the
   * cancellation takes effect, and then has the cancellation's stamp in its headers.
   */
  List<Attempt> beforeCancellation(byte[] stamp) {
    cancellationStamp = stamp;
    return open.stream().filter(attempt -> attempt.connected).toList();
  }

  /** Hears of its end from the transport, which does not wait for the application to read. */
  final class Attempt extends ClientStreamTracer {
    private final long id = ThreadLocalRandom.current().nextLong();
    private final Room room;
    private final boolean hasCredentials;
    private volatile @Nullable Metadata authorised;
    private volatile boolean connected;
    private volatile boolean headersLeft;

    private Attempt(CallOptions options) {
      this.room = new Room(options.getMaxOutboundMessageSize());
      this.hasCredentials = options.getCredentials() != null;
    }

    /** The headers that it left with, if the call's credentials have added to them. */
    @Nullable Metadata authorisedHeaders() {
      return authorised;
    }

    Room room() {
      return room;
    }

    long id() {
      return id;
    }

    boolean haveHeadersLeft() {
      return headersLeft;
    }

    boolean isOpen() {
      return open.contains(this);
    }

    boolean isSole() {
      return equals(sole());
    }

    @Override
    public void streamCreated(Attributes transport, Metadata headers) {
      authorised = hasCredentials ? Headers.copy(headers) : null;
      connected = true;
      byte[] stamp = cancellationStamp;
      if (stamp != null) {
        Headers.putStamp(headers, stamp);
      }
    }

    @Override
    public void outboundHeaders() {
      headersLeft = true;
      onHeadersLeft.run();
    }

    @Override
    public void inboundTrailers(Metadata trailers) {
      end();
    }

    @Override
    public void streamClosed(Status status) {
      end();
    }

    private void end() {
      if (open.remove(this)) {
        onEnd.run();
      }
    }
  }
}
