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
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerCallHandler;
import io.grpc.ServerServiceDefinition;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server shuts down gracefully during an upload, and so refuses every further notice. */
@Timeout(120)
class DrainingServerTest {
  private static final MethodDescriptor<String, String> METHOD = Loopback.method(CLIENT_STREAMING);
  private static final int CHUNKS = 25;
  private static final String CHUNK = "x".repeat(1024);
  private static final String LAST = "z".repeat(1024);

  enum Upload {
    PLAIN,
    /** Has a retry policy, and waits for a server that is ready. */
    RETRIED,
    /** The same, but its first request is more than gRPC keeps for a retry. */
    TOO_LONG_TO_RETRY,
    /** The handler asks for just as many requests as there are. */
    COUNTED
  }

  @ParameterizedTest
  @CsvSource({
    "PLAIN, z, z, NEVER_HELD",
    "PLAIN, z, x, DETECTED",
    "PLAIN, half-close, half-close, NEVER_HELD",
    "PLAIN, half-close, z, DETECTED",
    "TOO_LONG_TO_RETRY, z, z, NEVER_HELD",
    "TOO_LONG_TO_RETRY, half-close, half-close, NEVER_HELD"
  })
  void eachStepIsStamped(Upload upload, String releasedBefore, String takenAt, Verdict verdict)
      throws Exception {
    assertOutcome(handover -> play(handover, upload, releasedBefore, takenAt), verdict, 0);
  }

  @ParameterizedTest
  @EnumSource(names = {"RETRIED", "COUNTED"})
  void anUploadThatNeedsNoticesEndsAndRaisesNoFalseAlarm(Upload upload) throws Exception {
    assertThat(verdictAtTheHalfClose(upload)).isNotEqualTo(Verdict.DETECTED);
  }

  @Test
  @ExpectedToFail(
      value = "a stamp in the stream could be replayed to a server without the adapter",
      withExceptions = AssertionError.class)
  void anUploadThatMayBeRetriedIsStamped() throws Exception {
    assertThat(verdictAtTheHalfClose(Upload.RETRIED)).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  @ExpectedToFail(
      value = "a stamp in the stream would hold the half-close up until one more request is wanted",
      withExceptions = AssertionError.class)
  void theHalfCloseIsStampedUnderManualFlowControl() throws Exception {
    assertThat(verdictAtTheHalfClose(Upload.COUNTED)).isEqualTo(Verdict.NEVER_HELD);
  }

  private static Verdict verdictAtTheHalfClose(Upload upload) throws Exception {
    return Handover.verdictOf(handover -> play(handover, upload, "half-close", "half-close"));
  }

  private static void play(Handover handover, Upload upload, String releasedBefore, String takenAt)
      throws Exception {
    BlockingQueue<String> atServer = new LinkedBlockingQueue<>();
    Consumer<String> taker = Script.at(takenAt, handover::take).andThen(atServer::add);
    ServerServiceDefinition service =
        ServerServiceDefinition.builder("test.Tokens")
            .addMethod(METHOD, handler(upload, taker))
            .build();
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .addService(GrpcStamps.service(requireNonNull(handover.taker()), service))
            .build()
            .start();
    boolean retries = upload == Upload.RETRIED || upload == Upload.TOO_LONG_TO_RETRY;
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().get(0))
            .usePlaintext()
            .defaultServiceConfig(retries ? RetryTest.RETRIES : null)
            .intercept(GrpcStamps.client(requireNonNull(handover.giver())))
            .build();
    try {
      BlockingQueue<String> heard = new LinkedBlockingQueue<>();
      // Less than it takes if each chunk waits for a notice to time out.
      CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(45, TimeUnit.SECONDS);
      ClientCall<String, String> call =
          Script.start(channel.newCall(METHOD, options.withWaitForReady()), heard::add);
      String first = "a".repeat(upload == Upload.TOO_LONG_TO_RETRY ? 2_000_100 : 1);
      call.sendMessage(first);
      assertThat(atServer.take()).hasSameSizeAs(first);
      server.shutdown();
      while (channel.getState(false) == ConnectivityState.READY) {
        Thread.sleep(5);
      }
      List<String> chunks = new ArrayList<>(Collections.nCopies(CHUNKS, CHUNK));
      chunks.add(LAST);
      Consumer<String> giver = Script.at(releasedBefore, handover::release);
      chunks.forEach(giver.andThen(call::sendMessage));
      giver.accept("half-close");
      call.halfClose();
      for (String event : List.of("headers", "done", "OK")) {
        assertThat(heard.take()).isEqualTo(event);
      }
      assertThat(atServer).hasSize(CHUNKS + 2).endsWith(LAST, "half-close");
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }

  private static ServerCallHandler<String, String> handler(
      Upload upload, Consumer<String> onEvent) {
    return ServerCalls.asyncClientStreamingCall(
        responses -> {
          if (upload == Upload.COUNTED) {
            var manual = (ServerCallStreamObserver<String>) responses;
            manual.disableAutoRequest();
            manual.request(CHUNKS + 2);
          }
          return new StreamObserver<String>() {
            @Override
            public void onNext(String request) {
              onEvent.accept(request);
            }

            @Override
            public void onError(Throwable failure) {}

            @Override
            public void onCompleted() {
              onEvent.accept("half-close");
              responses.onNext("done");
              responses.onCompleted();
            }
          };
        });
  }
}
