package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.SERVER_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.UNARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A notice holds up neither the application nor more of the network than it must. */
@Timeout(60)
class WaitingTest {
  @AutoClose private final TestRun run = TestRun.start(List.of());
  private final Probe client = run.probe("client");
  private final Probe server = run.probe("server");
  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  private final AtomicInteger notices = new AtomicInteger();
  private final CountDownLatch finished = new CountDownLatch(1);

  /** It is added after the adapter's tracer, and so hears of the trailers after it. */
  private final ClientStreamTracer.Factory lastTracer =
      new ClientStreamTracer.Factory() {
        @Override
        public ClientStreamTracer newClientStreamTracer(
            ClientStreamTracer.StreamInfo info, Metadata headers) {
          return new ClientStreamTracer() {
            @Override
            public void inboundTrailers(Metadata trailers) {
              finished.countDown();
            }
          };
        }
      };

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

  @Test
  void aCancellationIsNotReportedBeforeItsNoticeIsDone() throws Exception {
    assertThat(heardOfCancellationWhileItsNoticeIsOut()).isNull();
    assertThat(notices).hasValue(1);
  }

  @Test
  @ExpectedToFail(
      value = "the listener waits, lest it shut the channel down under the notice",
      withExceptions = AssertionError.class)
  void aCancellationIsReportedWhileItsNoticeIsStillOut() throws Exception {
    assertThat(heardOfCancellationWhileItsNoticeIsOut()).isEqualTo("CANCELLED");
  }

  private @Nullable String heardOfCancellationWhileItsNoticeIsOut() throws Exception {
    BlockingQueue<String> atServer = new LinkedBlockingQueue<>();
    ServerCallHandler<String, String> handler = Script.server((event, call) -> atServer.add(event));
    try (Loopback link = new Loopback(null, server, UNARY, handler)) {
      ClientCall<String, String> call =
          Script.start(withSilentNotices(link.channel(), link.method()), heard::add);
      call.sendMessage("one");
      call.halfClose();
      assertThat(atServer.take()).isEqualTo("headers");
      call.cancel("never mind", null);
      return heard.poll(1, TimeUnit.SECONDS);
    }
  }

  @Test
  void aCallThatHasReachedNoServerIsCancelledWithNoNotice() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      ManagedChannel connecting =
          NettyChannelBuilder.forAddress(silent.getLocalSocketAddress()).usePlaintext().build();
      try {
        ClientCall<String, String> call =
            Script.start(withSilentNotices(connecting, Loopback.method(UNARY)), heard::add);
        call.sendMessage("one");
        call.halfClose();
        call.cancel("never mind", null);
        assertThat(notices).hasValue(0);
        assertThat(heard.take()).isEqualTo("CANCELLED");
      } finally {
        connecting.shutdownNow();
      }
    }
  }

  @Test
  void aCallThatTheServerHasFinishedIsCancelledWithNoNotice() throws Exception {
    ServerCallHandler<String, String> handler =
        Script.server(
            (event, call) -> {
              if (event.equals("half-close")) {
                call.sendHeaders(new Metadata());
                call.sendMessage("never read");
                call.close(Status.OK, new Metadata());
              }
            });
    try (Loopback link = new Loopback(null, server, SERVER_STREAMING, handler)) {
      ClientCall<String, String> call = withSilentNotices(link.channel(), link.method());
      call.start(new ClientCall.Listener<>() {}, new Metadata());
      call.sendMessage("request");
      call.halfClose();
      finished.await();
      call.cancel("enough", null);
      assertThat(notices).hasValue(0);
    }
  }

  /** A call whose notices are counted, and never leave or end. */
  private ClientCall<String, String> withSilentNotices(
      Channel wire, MethodDescriptor<String, String> called) {
    Channel channel =
        new Channel() {
          @Override
          public <Q, R> ClientCall<Q, R> newCall(
              MethodDescriptor<Q, R> method, CallOptions options) {
            if (!method.getFullMethodName().contains("Notice")) {
              return wire.newCall(method, options.withStreamTracerFactory(lastTracer));
            }
            notices.incrementAndGet();
            return new Silent<>();
          }

          @Override
          public String authority() {
            return wire.authority();
          }
        };
    return GrpcStamps.client(client).interceptCall(called, CallOptions.DEFAULT, channel);
  }

  private static final class Silent<Q, R> extends ClientCall<Q, R> {
    @Override
    public void start(Listener<R> listener, Metadata headers) {}

    @Override
    public void request(int messages) {}

    @Override
    public void cancel(String message, Throwable cause) {}

    @Override
    public void halfClose() {}

    @Override
    public void sendMessage(Q message) {}
  }
}
