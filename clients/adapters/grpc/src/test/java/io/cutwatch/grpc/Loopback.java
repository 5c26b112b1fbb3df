package io.cutwatch.grpc;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cutwatch.harness.Handover;
import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.NameResolverRegistry;
import io.grpc.Server;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.ServerInterceptors;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Real servers with one method, and a channel to them. An end with no probe has no adapter. */
final class Loopback implements AutoCloseable {
  /** Plain text, so that a stray byte of an envelope would show. */
  private static final MethodDescriptor.Marshaller<String> TEXT =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(String value) {
          return new ByteArrayInputStream(value.getBytes(UTF_8));
        }

        @Override
        public String parse(InputStream stream) {
          try {
            return new String(stream.readAllBytes(), UTF_8);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };

  private final MethodDescriptor<String, String> method;
  private final List<Server> servers = new ArrayList<>();
  private final FixedAddresses resolver;
  private final ManagedChannel channel;

  Loopback(
      @Nullable Probe client,
      @Nullable Probe server,
      MethodType type,
      ServerCallHandler<String, String> handler)
      throws IOException {
    this(client, server, type, handler, 1);
  }

  Loopback(
      @Nullable Probe client,
      @Nullable Probe server,
      MethodType type,
      ServerCallHandler<String, String> handler,
      int serverCount,
      ServerInterceptor... outsideTheAdapter)
      throws IOException {
    this(client, Envelopes.WHERE_SAFE, server, type, handler, serverCount, outsideTheAdapter);
  }

  Loopback(
      @Nullable Probe client,
      Envelopes envelopes,
      @Nullable Probe server,
      MethodType type,
      ServerCallHandler<String, String> handler,
      int serverCount,
      ServerInterceptor... outsideTheAdapter)
      throws IOException {
    method = method(type);
    ServerServiceDefinition service =
        ServerServiceDefinition.builder("test.Tokens").addMethod(method, handler).build();
    for (int i = 0; i < serverCount; i++) {
      ServerServiceDefinition served =
          server == null ? service : GrpcStamps.service(server, service);
      servers.add(
          NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
              .addService(ServerInterceptors.intercept(served, outsideTheAdapter))
              .build()
              .start());
    }
    String scheme = "loopback" + servers.get(0).getPort();
    resolver = new FixedAddresses(scheme, servers);
    NameResolverRegistry.getDefaultRegistry().register(resolver);
    NettyChannelBuilder builder =
        NettyChannelBuilder.forTarget(scheme + ":///")
            .defaultLoadBalancingPolicy("round_robin")
            .usePlaintext();
    channel =
        (client == null ? builder : builder.intercept(GrpcStamps.client(client, envelopes)))
            .build();
  }

  static MethodDescriptor<String, String> method(MethodType type) {
    return MethodDescriptor.newBuilder(TEXT, TEXT)
        .setType(type)
        .setFullMethodName("test.Tokens/Talk")
        .build();
  }

  SocketAddress address() {
    return servers.get(0).getListenSockets().get(0);
  }

  ManagedChannel channel() {
    return channel;
  }

  void connect() throws InterruptedException {
    while (channel.getState(true) != ConnectivityState.READY) {
      Thread.sleep(5);
    }
  }

  MethodDescriptor<String, String> method() {
    return method;
  }

  ClientCall<String, String> newCall() {
    return newCall(CallOptions.DEFAULT);
  }

  ClientCall<String, String> newCall(CallOptions options) {
    return channel.newCall(method, options);
  }

  String callBlocking(String request) {
    return ClientCalls.blockingUnaryCall(channel, method, CallOptions.DEFAULT, request);
  }

  BlockingClientCall<String, String> streamBlocking() {
    return ClientCalls.blockingBidiStreamingCall(channel, method, CallOptions.DEFAULT);
  }

  /**
   * Returns once the channel refuses new calls. Its {@code shutdown} only queues that work if
   * another thread is in the channel, and a request to hear of its state queues behind it.
   */
  void shutDownChannel() {
    CountDownLatch done = new CountDownLatch(1);
    channel.shutdown().notifyWhenStateChanged(ConnectivityState.READY, done::countDown);
    Handover.await(done);
  }

  @Override
  public void close() throws InterruptedException {
    channel.shutdownNow().awaitTermination(10, TimeUnit.SECONDS);
    for (Server server : servers) {
      server.shutdownNow().awaitTermination(10, TimeUnit.SECONDS);
    }
    NameResolverRegistry.getDefaultRegistry().deregister(resolver);
  }
}
