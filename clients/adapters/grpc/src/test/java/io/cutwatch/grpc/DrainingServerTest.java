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
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server shuts down gracefully during an upload, and so refuses every further notice. */
@Timeout(120)
class DrainingServerTest {
  private static final MethodDescriptor<String, String> METHOD = Loopback.method(CLIENT_STREAMING);
  private static final int CHUNKS = 25;
  private static final String CHUNK = "x".repeat(1024);
  private static final String LAST = "z".repeat(1024);

  private Gateway gateway = new Gateway(Integer.MAX_VALUE);
  private int limit = 4 << 20;
  private Executor finisher = Runnable::run;

  /** The one count is for the half-close. */
  @ParameterizedTest
  @CsvSource({"z, NEVER_HELD", "x, DETECTED"})
  void chunksOfASizeThatHasArrivedAreStamped(String takenAt, Verdict verdict) throws Exception {
    assertOutcome(handover -> play(handover, CHUNK.length(), "z", takenAt), verdict, 1);
  }

  @Test
  @ExpectedToFail(
      value = "no notice can try their size, and an envelope might pass a proxy's limit",
      withExceptions = AssertionError.class)
  void chunksOfANewSizeAreStamped() throws Exception {
    assertOutcome(handover -> play(handover, 1, "z", "z"), Verdict.NEVER_HELD, 1);
    assertOutcome(handover -> play(handover, 1, "z", "x"), Verdict.DETECTED, 1);
    assertOutcome(handover -> play(handover, 2_000_100, "z", "z"), Verdict.NEVER_HELD, 1);
  }

  @ParameterizedTest
  @CsvSource({"1, z, DETECTED", "1, x, NEVER_HELD", "2000100, z, DETECTED"})
  void chunksOfANewSizeGiveNoWrongAnswer(int firstSize, String takenAt, Verdict wrong)
      throws Exception {
    assertThat(Handover.verdictOf(handover -> play(handover, firstSize, "z", takenAt)))
        .isNotEqualTo(wrong);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void chunksThatFillALimitArriveAndRaiseNoFalseAlarm(boolean ofAProxy) throws Exception {
    if (ofAProxy) {
      gateway = new Gateway(CHUNK.length());
    } else {
      limit = CHUNK.length();
    }
    Handover.assertGapAtTaker(handover -> play(handover, 1, "z", "z"), 1);
    assertThat(gateway.calls).as("notices for the size, a chunk and the half-close").hasValue(3);
  }

  /** Behind a load balancer, each would look for the server until its time is up. */
  @Test
  void chunksOfANewSizeDoNotEachWaitForANotice() throws Exception {
    Handover.verdictOf(handover -> play(handover, 1, "z", "z"));
    // Notices for the size, for the first chunk and for the half-close.
    assertThat(gateway.calls).hasValue(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void whatFollowsTheHalfCloseIsAGap(boolean inAWorker) throws Exception {
    // As a handler that returns at once, and leaves the rest of the call to a pool.
    finisher = inAWorker ? work -> new Thread(work).start() : Runnable::run;
    Handover.assertGapAtTaker(
        handover -> play(handover, CHUNK.length(), "half-close", "half-close"), 1);
  }

  @Test
  void aReleaseBeforeTheHalfCloseHidesNoOverlapWithTheLastChunk() throws Exception {
    assertOutcome(
        handover -> play(handover, CHUNK.length(), "half-close", "z"), Verdict.DETECTED, 1);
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
      BlockingQueue<String> heard = new LinkedBlockingQueue<>();
      // Less than it takes if each chunk waits for a notice to time out.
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
