package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.junit.TestRun;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests of a round size each wait for a notice only if that size really is a limit. */
@Timeout(60)
class RoundSizesTest {
  private static final MethodDescriptor<String, String> METHOD = Loopback.method(BIDI_STREAMING);
  private static final int REQUESTS = 20;

  private Gateway gateway = new Gateway(Integer.MAX_VALUE);

  @Test
  @ExpectedToFail(
      value = "a server does not tell its limit, so only round sizes are taken for one",
      withExceptions = AssertionError.class)
  void aRequestMayFillAServersLimitThatIsNotRound() throws Exception {
    anUpload(1500, 1500, 4096, REQUESTS);
  }

  @Test
  void aRequestMayFillAProxysRoundLimit() throws Exception {
    gateway = new Gateway(1024);
    anUpload(1024, 4096, 4096, REQUESTS);
  }

  /** A proxy in grpc-java can drop its whole connection as it refuses one. */
  @Test
  @ExpectedToFail(
      value = "only a notice of that size can find out whether an envelope fits",
      withExceptions = AssertionError.class)
  void noNoticeIsOverAProxysLimit() throws Exception {
    aRequestMayFillAProxysRoundLimit();
    assertThat(gateway.refusals).hasValue(0);
  }

  @ParameterizedTest
  @CsvSource({
    "1024, 4096, 4096, 0",
    "1024, 1024, 4096, 20",
    "1024, 4096, 1024, 20",
    "1500, 4096, 1500, 20"
  })
  void anUpload(int size, int serversLimit, int clientsLimit, int announced) throws Exception {
    AtomicInteger notices = new AtomicInteger();
    ServerStreamTracer.Factory counter =
        new ServerStreamTracer.Factory() {
          @Override
          public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
            return new ServerStreamTracer() {
              @Override
              public void outboundMessage(int number) {
                notices.incrementAndGet(); // Only a notice that was taken has an answer.
              }
            };
          }
        };
    BlockingQueue<String> atServer = new LinkedBlockingQueue<>();
    ServerServiceDefinition service =
        ServerServiceDefinition.builder("test.Tokens")
            .addMethod(
                METHOD,
                Script.server(
                    (event, call) -> {
                      atServer.add(event);
                      if (event.equals("half-close")) {
                        call.close(Status.OK, new Metadata());
                      }
                    }))
            .build();
    try (TestRun run = TestRun.start(List.of())) {
      Server server =
          NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
              .maxInboundMessageSize(serversLimit)
              .addStreamTracerFactory(counter)
              .addService(GrpcStamps.service(run.probe("server"), service))
              .build()
              .start();
      ManagedChannel channel =
          NettyChannelBuilder.forAddress(server.getListenSockets().get(0))
              .usePlaintext()
              .intercept(gateway)
              .intercept(GrpcStamps.client(run.probe("client")))
              .build();
      try {
        BlockingQueue<String> heard = new LinkedBlockingQueue<>();
        ClientCall<String, String> call =
            Script.start(
                channel.newCall(
                    METHOD, CallOptions.DEFAULT.withMaxOutboundMessageSize(clientsLimit)),
                heard::add);
        assertThat(atServer.take()).isEqualTo("headers");
        String request = "x".repeat(size);
        for (int i = 0; i < REQUESTS; i++) {
          call.sendMessage(request);
        }
        call.halfClose();
        assertThat(heard.take()).isEqualTo("OK");
        assertThat(atServer).filteredOn(request::equals).hasSize(REQUESTS);
        // The others are for envelopes, for the size, and for the half-close.
        assertThat(notices).hasValueBetween(announced, announced + 3);
      } finally {
        channel.shutdownNow();
        server.shutdownNow();
      }
    }
  }
}
