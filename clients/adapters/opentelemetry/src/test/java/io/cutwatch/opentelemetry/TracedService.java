package io.cutwatch.opentelemetry;

import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.ServerCalls;
import io.opentelemetry.api.trace.propagation.W3CTraceContextPropagator;
import io.opentelemetry.context.propagation.ContextPropagators;
import io.opentelemetry.context.propagation.TextMapPropagator;
import io.opentelemetry.instrumentation.grpc.v1_6.GrpcTelemetry;
import io.opentelemetry.sdk.OpenTelemetrySdk;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/** A gRPC client and server on loopback, traced by OpenTelemetry's own instrumentation. */
final class TracedService implements AutoCloseable {
  private static final MethodDescriptor.Marshaller<String> EMPTY =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(String value) {
          return InputStream.nullInputStream();
        }

        @Override
        public String parse(InputStream stream) {
          return "";
        }
      };
  static final MethodDescriptor<String, String> PING =
      MethodDescriptor.newBuilder(EMPTY, EMPTY)
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("test.Traced/Ping")
          .build();

  private final Server server;
  private final ManagedChannel channel;

  /** An end with no probe propagates only its trace. */
  TracedService(@Nullable Probe atClient, @Nullable Probe atServer, Runnable onRequest)
      throws IOException {
    server =
        serverBuilder(onRequest)
            .intercept(telemetry(atServer).createServerInterceptor())
            .build()
            .start();
    channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().get(0))
            .usePlaintext()
            .intercept(telemetry(atClient).createClientInterceptor())
            .build();
  }

  static NettyServerBuilder serverBuilder(Runnable onRequest) {
    ServerCalls.UnaryMethod<String, String> ping =
        (request, response) -> {
          onRequest.run();
          response.onNext("");
          response.onCompleted();
        };
    return NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
        .addService(
            ServerServiceDefinition.builder("test.Traced")
                .addMethod(PING, ServerCalls.asyncUnaryCall(ping))
                .build());
  }

  private static GrpcTelemetry telemetry(@Nullable Probe probe) {
    TextMapPropagator propagator =
        TextMapPropagator.composite(
            W3CTraceContextPropagator.getInstance(),
            probe == null ? TextMapPropagator.noop() : new StampPropagator(probe));
    return GrpcTelemetry.create(
        OpenTelemetrySdk.builder().setPropagators(ContextPropagators.create(propagator)).build());
  }

  void call() {
    ClientCalls.blockingUnaryCall(channel, PING, CallOptions.DEFAULT, "");
  }

  @Override
  public void close() {
    channel.shutdownNow();
    server.shutdownNow();
  }
}
