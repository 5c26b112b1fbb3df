package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Boardless;
import io.cutwatch.harness.Handover;
import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Random;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A message fills the limits of the client, a proxy and the server, and is echoed. */
@Timeout(60)
class SizeLimitTest {
  private static final MethodDescriptor.Marshaller<String> ANY_BYTES =
      new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(String value) {
          return new ByteArrayInputStream(value.getBytes(StandardCharsets.ISO_8859_1));
        }

        @Override
        public String parse(InputStream stream) {
          try {
            return new String(stream.readAllBytes(), StandardCharsets.ISO_8859_1);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        }
      };
  private static final MethodDescriptor<String, String> METHOD =
      Loopback.method(BIDI_STREAMING).toBuilder(ANY_BYTES, ANY_BYTES).build();

  /** Text makes room for its envelope, and so needs no board. */
  @ParameterizedTest
  @CsvSource({
    "1000, false, true",
    "1024, false, true",
    "1500, false, true",
    "1500, false, false",
    "1500, true, true",
    "1500, true, false",
    "12345, true, true"
  })
  void itArrivesAndIsStamped(int size, boolean noise, boolean clientGives) throws Exception {
    byte[] bytes = new byte[size];
    if (noise) {
      new Random(1).nextBytes(bytes);
    }
    String message = new String(bytes, StandardCharsets.ISO_8859_1);
    assertOutcome(
        handover -> {
          Probe taker = noise ? handover.taker() : Boardless.of(handover.taker());
          echo(handover, requireNonNull(taker), message, clientGives);
        },
        Verdict.NEVER_HELD,
        0);
  }

  private static void echo(Handover handover, Probe taker, String message, boolean clientGives)
      throws Exception {
    Probe giver = requireNonNull(handover.giver());
    var handler =
        Script.server(
            (event, call) -> {
              if (event.equals("headers")) {
                call.sendHeaders(new Metadata());
              } else if (event.equals(message)) {
                (clientGives ? (Runnable) handover::take : (Runnable) handover::release).run();
                call.sendMessage(message);
              }
            });
    ServerServiceDefinition service =
        ServerServiceDefinition.builder("test.Tokens").addMethod(METHOD, handler).build();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .maxInboundMessageSize(message.length())
            .addService(GrpcStamps.service(clientGives ? taker : giver, service))
            .build()
            .start();
    Gateway gateway = new Gateway(message.length());
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().get(0))
            .usePlaintext()
            .maxInboundMessageSize(message.length())
            .intercept(gateway)
            .intercept(GrpcStamps.client(clientGives ? giver : taker))
            .build();
    try {
      BlockingQueue<String> heard = new LinkedBlockingQueue<>();
      CallOptions options = CallOptions.DEFAULT.withMaxOutboundMessageSize(message.length());
      ClientCall<String, String> call = Script.start(channel.newCall(METHOD, options), heard::add);
      assertThat(heard.take()).isEqualTo("headers");
      if (clientGives) {
        handover.release();
      }
      call.sendMessage(message);
      assertThat(heard.take()).isEqualTo(message);
      if (!clientGives) {
        handover.take();
      }
      assertThat(gateway.calls).hasValue(1);
      assertThat(gateway.refusals).hasValue(0);
    } finally {
      channel.shutdownNow();
      server.shutdownNow().awaitTermination();
    }
  }
}
