package io.cutwatch.grpc;

import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The application's streams fill the server's limit. */
@Timeout(60)
class StreamLimitTest {
  private static final MethodDescriptor<String, String> METHOD = Loopback.method(BIDI_STREAMING);

  @Test
  void theLastStreamIsStamped() throws Exception {
    assertThat(Handover.verdictOf(StreamLimitTest::overTheLastStream))
        .isEqualTo(Verdict.NEVER_HELD);
  }

  private static void overTheLastStream(Handover handover) throws Exception {
    Consumer<String> taker = Script.on("yours", handover::take);
    ServerServiceDefinition service =
        ServerServiceDefinition.builder("test.Tokens")
            .addMethod(METHOD, Script.server((event, call) -> taker.accept(event)))
            .build();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .maxConcurrentCallsPerConnection(1)
            .addService(GrpcStamps.service(requireNonNull(handover.taker()), service))
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().get(0))
            .usePlaintext()
            .intercept(GrpcStamps.client(requireNonNull(handover.giver())))
            .build();
    try {
      ClientCall<String, String> call =
          Script.start(channel.newCall(METHOD, CallOptions.DEFAULT), event -> {});
      handover.release();
      call.sendMessage("yours");
      handover.awaitTaken();
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }
}
