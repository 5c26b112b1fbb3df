package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.UNARY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.health.v1.HealthCheckResponse.ServingStatus;
import io.grpc.health.v1.HealthGrpc;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import io.grpc.stub.BlockingClientCall;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An application sees the same calls whether or not either end has the adapter. */
@Timeout(60)
class GrpcTransparencyTest {
  static final ServerCallHandler<String, String> ECHO =
      Script.server(
          (event, call) -> {
            switch (event) {
              case "headers" -> call.sendHeaders(new Metadata());
              case "half-close" -> call.close(Status.OK, new Metadata());
              case "cancel" -> {}
              default -> call.sendMessage(event);
            }
          });
  private static final ServerCallHandler<String, String> SILENT = Script.server((e, call) -> {});

  private final TestRun run = TestRun.start(List.of());
  private final Probe client = run.probe("client");
  private final Probe server = run.probe("server");
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

  @AfterEach
  void closeRun() {
    run.close();
  }

  @ParameterizedTest
  @CsvSource({
    "true, true, identity",
    "true, true, gzip",
    "true, false, identity",
    "false, true, identity"
  })
  void everyMessageArrivesIntactAndInOrder(boolean atClient, boolean atServer, String compression)
      throws Exception {
    List<String> messages = new ArrayList<>(List.of("", "\0", "x".repeat(1 << 20)));
    for (int i = 0; i < 500; i++) {
      messages.add("message " + i);
    }
    try (Loopback link =
        new Loopback(atClient ? client : null, atServer ? server : null, BIDI_STREAMING, ECHO)) {
      ClientCall<String, String> call =
          Script.start(link.newCall(CallOptions.DEFAULT.withCompression(compression)), heard::add);
      messages.forEach(call::sendMessage);
      call.halfClose();
      assertThat(heard.take()).isEqualTo("headers");
      for (String message : messages) {
        assertThat(heard.take()).isEqualTo(message);
      }
      assertThat(heard.take()).isEqualTo("OK");
    }
  }

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, true"})
  void blockingStubsWork(boolean atClient, boolean atServer) throws Exception {
    Probe clientProbe = atClient ? client : null;
    Probe serverProbe = atServer ? server : null;
    try (Loopback link = new Loopback(clientProbe, serverProbe, UNARY, ECHO)) {
      assertThat(link.callBlocking("hello")).isEqualTo("hello");
    }
    try (Loopback link = new Loopback(clientProbe, serverProbe, BIDI_STREAMING, ECHO)) {
      // This stub writes only when the call is ready, so it shows that readiness is signalled.
      BlockingClientCall<String, String> stream = link.streamBlocking();
      assertThat(stream.write("hello")).isTrue();
      assertThat(stream.read()).isEqualTo("hello");
      stream.halfClose();
      assertThat(stream.read()).isNull();
    }
  }

  @Test
  void generatedProtobufServicesAndStubsWork() throws Exception {
    HealthStatusManager health = new HealthStatusManager();
    Server listening =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .addService(GrpcStamps.service(server, health.getHealthService()))
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(listening.getListenSockets().get(0))
            .usePlaintext()
            .intercept(GrpcStamps.client(client))
            .build();
    try {
      HealthGrpc.HealthBlockingStub stub = HealthGrpc.newBlockingStub(channel);
      HealthCheckRequest request = HealthCheckRequest.newBuilder().setService("ledger").build();
      health.setStatus("ledger", ServingStatus.SERVING);
      assertThat(stub.check(request).getStatus()).isEqualTo(ServingStatus.SERVING);
      Iterator<HealthCheckResponse> changes = stub.watch(request);
      assertThat(changes.next().getStatus()).isEqualTo(ServingStatus.SERVING);
      health.setStatus("ledger", ServingStatus.NOT_SERVING);
      assertThat(changes.next().getStatus()).isEqualTo(ServingStatus.NOT_SERVING);
    } finally {
      channel.shutdownNow();
      listening.shutdownNow();
    }
  }

  @Test
  void aContextsDeadlineStillEndsTheCall() throws Exception {
    ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    try (Loopback link = new Loopback(client, server, UNARY, SILENT);
        Context.CancellableContext context =
            Context.current().withDeadlineAfter(200, TimeUnit.MILLISECONDS, timer)) {
      assertThatThrownBy(() -> context.call(() -> link.callBlocking("hello")))
          .hasMessageStartingWith("DEADLINE_EXCEEDED");
    } finally {
      timer.shutdownNow();
    }
  }

  @Test
  void aCallInACancelledContextFails() throws Exception {
    Context.CancellableContext context = Context.current().withCancellation();
    context.cancel(null);
    try (Loopback link = new Loopback(client, server, UNARY, ECHO)) {
      assertThatThrownBy(() -> context.call(() -> link.callBlocking("hello")))
          .hasMessageStartingWith("CANCELLED");
    }
  }

  @Test
  void aCallThatIsCancelledBeforeItsRequestIsClosed() throws Exception {
    try (Loopback link = new Loopback(client, server, UNARY, SILENT)) {
      Script.start(link.newCall(), heard::add).cancel("never mind", null);
      assertThat(heard.take()).isEqualTo("CANCELLED");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aCancellationReachesTheServer(boolean atServer) throws Exception {
    ServerCallHandler<String, String> handler = Script.server((event, call) -> heard.add(event));
    try (Loopback link = new Loopback(client, atServer ? server : null, BIDI_STREAMING, handler)) {
      ClientCall<String, String> call = Script.start(link.newCall(), event -> {});
      assertThat(heard.take()).isEqualTo("headers");
      call.cancel("never mind", null);
      assertThat(heard.take()).isEqualTo("cancel");
    }
  }
}
