package io.cutwatch.ledger.raft;

import io.cutwatch.ledger.Codec;
import io.cutwatch.model.BadInputException;
import io.cutwatch.wire.Address;
import io.cutwatch.wire.Credential;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.apache.ratis.grpc.GrpcTlsConfig;
import org.apache.ratis.grpc.GrpcUtil;
import org.apache.ratis.thirdparty.io.grpc.CallOptions;
import org.apache.ratis.thirdparty.io.grpc.ManagedChannel;
import org.apache.ratis.thirdparty.io.grpc.MethodDescriptor;
import org.apache.ratis.thirdparty.io.grpc.Server;
import org.apache.ratis.thirdparty.io.grpc.ServerServiceDefinition;
import org.apache.ratis.thirdparty.io.grpc.Status;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyChannelBuilder;
import org.apache.ratis.thirdparty.io.grpc.netty.NettyServerBuilder;
import org.apache.ratis.thirdparty.io.grpc.stub.ClientCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.ServerCalls;
import org.apache.ratis.thirdparty.io.grpc.stub.StreamObserver;
import org.jspecify.annotations.Nullable;

/** Sends and serves {@link Request}s, as one more gRPC method on the port that Ratis uses. */
final class Rpc implements AutoCloseable {
  static final int MAX_MESSAGE_BYTES = 32 << 20;

  private static final String SERVICE = "cutwatch.Ledger";
  private static final MethodDescriptor<byte[], byte[]> METHOD =
      MethodDescriptor.newBuilder(new Bytes(), new Bytes())
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName(SERVICE + "/Call")
          .build();

  /**
   * gRPC would print a stack trace for each stream of a peer that dies. The field keeps the level.
   */
  private static final Logger GRPC_LOG = Logger.getLogger("org.apache.ratis.thirdparty");

  static {
    GRPC_LOG.setLevel(Level.SEVERE);
  }

  private final @Nullable GrpcTlsConfig tls;
  private final UnaryOperator<Address> dial;
  private final Map<Address, ManagedChannel> channels = new HashMap<>();
  private boolean closed;

  /** Answers a request. It may block. */
  interface Handler {
    CompletableFuture<?> handle(Request request) throws IOException, InterruptedException;
  }

  Rpc(@Nullable Credential credential, UnaryOperator<Address> dial) {
    this.dial = dial;
    tls =
        credential == null
            ? null
            : new GrpcTlsConfig(credential.keyManager(), credential.trustManager(), true);
  }

  @Nullable GrpcTlsConfig tls() {
    return tls;
  }

  <T> CompletableFuture<T> call(Address node, Request request, Class<T> answer, Duration patience) {
    ManagedChannel channel;
    try {
      channel = channel(node);
    } catch (IllegalStateException | BadInputException e) {
      return CompletableFuture.failedFuture(e);
    }
    var reply = new CompletableFuture<byte[]>();
    ClientCalls.asyncUnaryCall(
        channel.newCall(METHOD, CallOptions.DEFAULT.withDeadlineAfter(patience)),
        Codec.encode(request),
        new StreamObserver<>() {
          @Override
          public void onNext(byte[] value) {
            reply.complete(value);
          }

          @Override
          public void onError(Throwable failure) {
            // Callers pace themselves. gRPC's own back-off would hide a returning node for minutes.
            channel.resetConnectBackoff();
            reply.completeExceptionally(failure);
          }

          @Override
          public void onCompleted() {}
        });
    return reply.thenApply(bytes -> Codec.decode(bytes, answer));
  }

  <T> T await(Address node, Request request, Class<T> answer, Duration patience)
      throws IOException, InterruptedException {
    try {
      return call(node, request, answer, patience).get();
    } catch (ExecutionException e) {
      throw new IOException(node + ": " + e.getMessage(), e);
    }
  }

  private synchronized ManagedChannel channel(Address node) {
    if (closed) {
      throw new IllegalStateException("the ledger is closed");
    }
    return channels.computeIfAbsent(node, this::connect);
  }

  private ManagedChannel connect(Address node) {
    NettyChannelBuilder builder =
        NettyChannelBuilder.forTarget(dial.apply(node).toString())
            .proxyDetector(target -> null)
            .disableRetry()
            // A machine that lost power closes no connection.
            .keepAliveTime(10, TimeUnit.SECONDS)
            .keepAliveTimeout(5, TimeUnit.SECONDS)
            .maxInboundMessageSize(MAX_MESSAGE_BYTES);
    if (tls == null) {
      Credential.requireBeyondLoopback(node, null);
      return builder.usePlaintext().build();
    }
    return builder.sslContext(GrpcUtil.buildSslContextForClient(tls)).build();
  }

  /** Listens without Ratis, for a node that does not vote. */
  Server listen(Address self, Handler handler) throws IOException {
    NettyServerBuilder builder = NettyServerBuilder.forAddress(self.ledger().resolve());
    if (tls != null) {
      builder.sslContext(GrpcUtil.buildSslContextForServer(tls));
    }
    return addService(builder, handler).build().start();
  }

  static NettyServerBuilder addService(NettyServerBuilder builder, Handler handler) {
    return builder
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .permitKeepAliveTime(5, TimeUnit.SECONDS)
        .addService(
            ServerServiceDefinition.builder(SERVICE)
                .addMethod(
                    METHOD,
                    ServerCalls.asyncUnaryCall((bytes, reply) -> serve(handler, bytes, reply)))
                .build());
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The callback sends either outcome.
  private static void serve(Handler handler, byte[] request, StreamObserver<byte[]> reply) {
    CompletableFuture<?> answer;
    try {
      answer = handler.handle(Codec.decode(request, Request.class));
    } catch (IOException | InterruptedException | RuntimeException e) {
      answer = CompletableFuture.failedFuture(e);
    }
    answer.whenComplete(
        (value, failure) -> {
          if (failure == null) {
            reply.onNext(Codec.encode(value));
            reply.onCompleted();
          } else {
            reply.onError(Status.UNAVAILABLE.withDescription(failure.toString()).asException());
          }
        });
  }

  @Override
  public synchronized void close() {
    closed = true;
    channels.values().forEach(ManagedChannel::shutdownNow);
  }

  private static final class Bytes implements MethodDescriptor.Marshaller<byte[]> {
    @Override
    public InputStream stream(byte[] value) {
      return new ByteArrayInputStream(value);
    }

    @Override
    public byte[] parse(InputStream stream) {
      try {
        return stream.readAllBytes();
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
