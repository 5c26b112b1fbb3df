package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.UNARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptors;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.MethodDescriptor.PrototypeMarshaller;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.health.v1.HealthCheckRequest;
import io.grpc.health.v1.HealthCheckResponse;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.services.HealthStatusManager;
import java.lang.management.ManagementFactory;
import java.lang.management.MonitorInfo;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The adapter makes no call, holds no monitor around the program's code, and delays nothing. */
@Timeout(60)
class GuestTest {
  @AutoClose private final TestRun run = TestRun.start(List.of());
  private final Probe client = run.probe("client");
  private final Probe server = run.probe("server");
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();

  @ParameterizedTest
  @EnumSource(names = {"UNARY", "BIDI_STREAMING"})
  void aCancellationIsReportedThoughTheServerIsSilent(MethodType type) throws Exception {
    Gateway gateway = new Gateway(Integer.MAX_VALUE);
    BlockingQueue<String> atServer = new LinkedBlockingQueue<>();
    try (Loopback link =
        new Loopback(null, server, type, Script.server((event, call) -> atServer.add(event)))) {
      Channel channel =
          ClientInterceptors.intercept(link.channel(), gateway, GrpcStamps.client(client));
      ClientCall<String, String> call =
          Script.start(channel.newCall(link.method(), CallOptions.DEFAULT), heard::add);
      call.sendMessage("one");
      call.halfClose();
      assertThat(atServer.take()).isEqualTo("headers");
      call.cancel("never mind", null);
      assertThat(heard.take()).isEqualTo("CANCELLED");
      assertThat(gateway.calls).hasValue(1);
    }
  }

  @Test
  void aCallThatHasReachedNoServerIsCancelled() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ManagedChannel connecting =
          NettyChannelBuilder.forAddress(silent.getLocalSocketAddress())
              .usePlaintext()
              .intercept(GrpcStamps.client(client))
              .build();
      try {
        ClientCall<String, String> call =
            Script.start(
                connecting.newCall(Loopback.method(UNARY), CallOptions.DEFAULT), heard::add);
        call.sendMessage("one");
        call.halfClose();
        call.cancel("never mind", null);
        assertThat(heard.take()).isEqualTo("CANCELLED");
      } finally {
        connecting.shutdownNow();
      }
    }
  }

  @Test
  void readinessIsSignalledOnTheChannelsExecutor() throws Exception {
    try (Loopback link = new Loopback(client, server, BIDI_STREAMING, GrpcTransparencyTest.ECHO)) {
      CompletableFuture<String> thread = new CompletableFuture<>();
      ClientCall.Listener<String> listener =
          new ClientCall.Listener<>() {
            @Override
            public void onReady() {
              thread.complete(Thread.currentThread().getName());
            }
          };
      link.newCall().start(listener, new Metadata());
      assertThat(thread.get()).startsWith("grpc-default-executor");
    }
  }

  /** Before JDK 24, a virtual thread that waits under a monitor keeps its carrier. */
  @ParameterizedTest
  @EnumSource(names = {"UNARY", "BIDI_STREAMING"})
  void noCallbackRunsUnderAMonitor(MethodType type) throws Exception {
    List<MonitorInfo> held = new CopyOnWriteArrayList<>();
    Consumer<String> look = event -> held.addAll(monitorsOfThisThread());
    try (Loopback link =
        new Loopback(
            client, server, type, Conversation.answeringServer(type, look, Status.Code.OK))) {
      Conversation.talk(link.newCall(), type, step -> {}, look.andThen(heard::add));
    }
    assertThat(heard).contains("headers", "one", "OK");
    assertThat(held).isEmpty();
  }

  private static List<MonitorInfo> monitorsOfThisThread() {
    long[] self = {Thread.currentThread().getId()};
    return Arrays.asList(
        ManagementFactory.getThreadMXBean()
            .getThreadInfo(self, true, false)[0]
            .getLockedMonitors());
  }

  @Test
  void aUnaryCallsHeadersDoNotWaitForItsResponse() throws Exception {
    ServerCallHandler<String, String> handler =
        Script.server(
            (event, call) ->
                Script.on("one", () -> call.sendHeaders(new Metadata())).accept(event));
    BlockingQueue<String> sent = new LinkedBlockingQueue<>();
    try (Loopback link = new Loopback(client, server, UNARY, handler, 1, Script.tap(sent::add))) {
      ClientCall<String, String> call = Script.start(link.newCall(), heard::add);
      call.sendMessage("one");
      call.halfClose();
      assertThat(sent.take()).isEqualTo("headers");
    }
  }

  @Test
  void anInterceptorOutsideTheAdapterSeesTheProgramsResponses() throws Exception {
    var handler = Conversation.answeringServer(BIDI_STREAMING, step -> {}, Status.Code.OK);
    try (Loopback link =
        new Loopback(client, server, BIDI_STREAMING, handler, 1, Script.tap(heard::add))) {
      Conversation.talk(link.newCall(), BIDI_STREAMING, step -> {}, event -> {});
      assertThat(heard).containsExactly("headers", "one", "two");
    }
  }

  @Test
  void aHandlersContextKeepsItsDeadlineAndEndsWithIt() throws Exception {
    CompletableFuture<Deadline> deadline = new CompletableFuture<>();
    ServerCallHandler<String, String> handler =
        (call, headers) -> {
          deadline.complete(Context.current().getDeadline());
          Context.current().addListener(ended -> heard.add("ended"), Runnable::run);
          return new ServerCall.Listener<>() {};
        };
    try (Loopback link = new Loopback(client, server, BIDI_STREAMING, handler)) {
      link.connect();
      Script.start(
          link.newCall(CallOptions.DEFAULT.withDeadlineAfter(2, TimeUnit.SECONDS)), event -> {});
      assertThat(deadline.get()).isNotNull();
      assertThat(heard.take()).isEqualTo("ended");
    }
  }

  @Test
  void aServiceKeepsItsMethodsAndTheirPrototypes() {
    ServerServiceDefinition plain = new HealthStatusManager().getHealthService().bindService();
    ServerServiceDefinition stamped = GrpcStamps.service(server, plain);
    assertThat(stamped.getMethods()).hasSameSizeAs(plain.getMethods());
    var check = stamped.getMethod("grpc.health.v1.Health/Check").getMethodDescriptor();
    assertThat(((PrototypeMarshaller<?>) check.getRequestMarshaller()).getMessagePrototype())
        .isSameAs(HealthCheckRequest.getDefaultInstance());
    assertThat(((PrototypeMarshaller<?>) check.getResponseMarshaller()).getMessageClass())
        .isEqualTo(HealthCheckResponse.class);
  }
}
