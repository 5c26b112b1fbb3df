package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.CLIENT_STREAMING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A server shuts down gracefully during an upload. */
@Timeout(120)
class DrainingServerTest {
  private static final MethodDescriptor<String, String> METHOD = Loopback.method(CLIENT_STREAMING);
  private static final MethodDescriptor<String, String> IDLE =
      METHOD.toBuilder().setFullMethodName("test.Idle/Wait").build();
  private static final int CHUNKS = 25;
  private static final String CHUNK = "x".repeat(1024);
  private static final String LAST = "z".repeat(1024);

  private Gateway gateway = new Gateway(Integer.MAX_VALUE);
  private int limit = 4 << 20;
  private Executor finisher = Runnable::run;

  @ParameterizedTest
  @CsvSource({
    "1024, z, NEVER_HELD",
    "1024, x, DETECTED",
    "1, z, NEVER_HELD",
    "1, x, DETECTED",
    "2000100, z, NEVER_HELD"
  })
  void chunksAreStamped(int firstSize, String takenAt, Verdict verdict) throws Exception {
    assertOutcome(handover -> play(handover, firstSize, "z", takenAt), verdict, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void chunksThatFillALimitAreStamped(boolean ofAProxy) throws Exception {
    if (ofAProxy) {
      gateway = new Gateway(CHUNK.length());
    } else {
      limit = CHUNK.length();
    }
    assertOutcome(handover -> play(handover, 1, "z", "z"), Verdict.NEVER_HELD, 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theHalfCloseIsStamped(boolean inAWorker) throws Exception {
    // As a handler that returns at once, and leaves the rest of the call to a pool.
    finisher = inAWorker ? work -> new Thread(work).start() : Runnable::run;
    assertOutcome(
        handover -> play(handover, CHUNK.length(), "half-close", "half-close"),
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void aReleaseBeforeTheHalfCloseHidesNoOverlapWithTheLastChunk() throws Exception {
    assertOutcome(
        handover -> play(handover, CHUNK.length(), "half-close", "z"), Verdict.DETECTED, 0);
  }

  private void play(Handover handover, int firstSize, String releasedBefore, String takenAt)
      throws Exception {
    String first = "a".repeat(firstSize);
    BlockingQueue<String> atServer = new LinkedBlockingQueue<>();
    Consumer<String> taker = Script.at(takenAt, handover::take).andThen(atServer::add);
    ServerServiceDefinition service =
        ServerServiceDefinition.builder("test.Tokens").addMethod(METHOD, handler(taker)).build();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .maxInboundMessageSize(limit)
            .addService(
                ServerServiceDefinition.builder("test.Idle")
                    .addMethod(IDLE, Script.server((event, call) -> {}))
                    .build())
            .addService(GrpcStamps.service(requireNonNull(handover.taker()), service))
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().get(0))
            .usePlaintext()
            .defaultServiceConfig(RetryTest.RETRIES)
            .intercept(gateway)
            .intercept(GrpcStamps.client(requireNonNull(handover.giver())))
            .build();
    try {
      // gRPC 1.45 can lose the trailers of the last call on a connection that drains.
      Script.start(channel.newCall(IDLE, CallOptions.DEFAULT), event -> {});
      BlockingQueue<String> heard = new LinkedBlockingQueue<>();
      CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(45, TimeUnit.SECONDS);
      ClientCall<String, String> call =
          Script.start(channel.newCall(METHOD, options.withWaitForReady()), heard::add);
      call.sendMessage(first);
      assertThat(atServer.take()).isEqualTo("headers");
      assertThat(atServer.take()).isEqualTo(first);
      server.shutdown();
      while (channel.getState(false) == ConnectivityState.READY) {
        Thread.sleep(5);
      }
      gateway.calls.set(0);
      List<String> chunks = new ArrayList<>(Collections.nCopies(CHUNKS, CHUNK));
      chunks.add(LAST);
      Consumer<String> giver = Script.at(releasedBefore, handover::release);
      chunks.forEach(giver.andThen(call::sendMessage));
      giver.accept("half-close");
      call.halfClose();
      for (String event : List.of("headers", "done", "OK")) {
        assertThat(heard.take()).isEqualTo(event);
      }
      assertThat(gateway.calls).as("calls of the adapter's own").hasValue(0);
      assertThat(atServer).hasSize(CHUNKS + 2).endsWith(LAST, "half-close");
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  private ServerCallHandler<String, String> handler(Consumer<String> onEvent) {
    return Script.server(
        (event, call) -> {
          if (!event.equals("half-close")) {
            onEvent.accept(event);
            return;
          }
          finisher.execute(
              () -> {
                onEvent.accept(event);
                call.sendHeaders(new Metadata());
                call.sendMessage("done");
                call.close(Status.OK, new Metadata());
              });
        });
  }
}
