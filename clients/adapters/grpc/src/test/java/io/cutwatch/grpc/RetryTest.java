package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.CLIENT_STREAMING;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Boardless;
import io.cutwatch.harness.Handover;
import io.cutwatch.junit.TestRun;
import io.cutwatch.probe.Probe;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.util.MutableHandlerRegistry;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An upload fails, and gRPC replays it to another server. */
@Timeout(60)
class RetryTest {
  private static final MethodDescriptor<String, String> METHOD = Loopback.method(CLIENT_STREAMING);
  private static final String ROUND_FILLER = "x".repeat(1024);

  static final Map<String, ?> RETRIES =
      Map.of(
          "methodConfig",
          List.of(
              Map.of(
                  "name",
                  List.of(Map.of("service", "test.Tokens")),
                  "retryPolicy",
                  Map.of(
                      "maxAttempts",
                      2.0,
                      "initialBackoff",
                      "0.01s",
                      "maxBackoff",
                      "0.01s",
                      "backoffMultiplier",
                      1.0,
                      "retryableStatusCodes",
                      List.of("UNAVAILABLE")))));

  private volatile Runnable atFailure = () -> {};
  private volatile CountDownLatch halfClosed = new CountDownLatch(1);

  @ParameterizedTest
  @CsvSource({"one, 0", "half-close, 0", "half-close, 3"})
  void aServerWithoutTheAdapterGetsNoEnvelope(String failsAt, int fillers) throws Exception {
    try (TestRun run = TestRun.start(List.of())) {
      upload(
          run.probe("client"), run.probe("first"), null, step -> {}, event -> {}, failsAt, fillers);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "one, one, NEVER_HELD",
    "two, two, NEVER_HELD",
    "half-close, half-close, NEVER_HELD",
    "two, one, DETECTED"
  })
  void aServerWithTheAdapterGetsEveryStamp(String releasedBefore, String takenAt, Verdict verdict)
      throws Exception {
    assertOutcome(
        handover ->
            upload(
                handover.giver(),
                handover.giver(),
                handover.taker(),
                Script.on(releasedBefore, handover::release),
                Script.on(takenAt, handover::take),
                "one",
                0),
        verdict,
        0);
  }

  @ParameterizedTest
  @CsvSource({
    "two, two, NEVER_HELD",
    "half-close, half-close, NEVER_HELD",
    "two, one, DETECTED",
    "half-close, two, DETECTED"
  })
  void eachReplayedStepHasItsOwnStamp(String releasedBefore, String takenAt, Verdict verdict)
      throws Exception {
    assertOutcome(
        handover -> replay(handover, Boardless.of(handover.taker()), releasedBefore, takenAt, 0),
        verdict,
        0);
  }

  @Test
  void aLongReplayKeepsItsLastStamp() throws Exception {
    assertOutcome(
        handover -> replay(handover, handover.taker(), "two", "two", 100), Verdict.NEVER_HELD, 0);
  }

  @Test
  void acrossHostsAReplayThatOutgrowsItsHeaderLeavesAGap() throws Exception {
    Handover.Program program =
        handover -> replay(handover, Boardless.of(handover.taker()), "two", "two", 100);
    assertThat(Handover.verdictOf(program)).isEqualTo(Verdict.INCOMPLETE);
  }

  /** The first server releases the token as it fails, and the second takes it. */
  @Test
  void aRetryIsNewsOfTheAttemptThatFailed() throws Exception {
    assertOutcome(
        handover -> {
          atFailure = handover::release;
          upload(
              handover.bystander(),
              requireNonNull(handover.giver()),
              handover.taker(),
              step -> {},
              Script.on("headers", handover::take),
              "half-close",
              0);
        },
        Verdict.NEVER_HELD,
        0);
  }

  /** The first server fails once the client is done, but has read nothing, and so tells nothing. */
  private void replay(
      Handover handover, @Nullable Probe taker, String releasedBefore, String takenAt, int fillers)
      throws Exception {
    halfClosed = new CountDownLatch(1);
    atFailure = () -> Handover.await(halfClosed);
    upload(
        requireNonNull(handover.giver()),
        handover.bystander(),
        taker,
        Script.on(releasedBefore, handover::release),
        Script.on(takenAt, handover::take),
        "headers",
        fillers);
  }

  private void upload(
      Probe client,
      Probe firstServer,
      @Nullable Probe secondServer,
      Consumer<String> beforeStep,
      Consumer<String> atSecond,
      String failsAt,
      int fillers)
      throws Exception {
    BlockingQueue<String> heard = new LinkedBlockingQueue<>();
    ServerServiceDefinition second =
        ServerServiceDefinition.builder("test.Tokens")
            .addMethod(
                METHOD, Script.server((event, call) -> atSecond.andThen(heard::add).accept(event)))
            .build();
    MutableHandlerRegistry services = new MutableHandlerRegistry();
    ServerServiceDefinition first =
        ServerServiceDefinition.builder("test.Tokens")
            .addMethod(
                METHOD,
                Script.server(
                    (event, call) -> {
                      if (event.equals(failsAt)) {
                        services.addService(
                            secondServer == null
                                ? second
                                : GrpcStamps.service(secondServer, second));
                        atFailure.run();
                        call.close(Status.UNAVAILABLE, new Metadata());
                      }
                    }))
            .build();
    services.addService(GrpcStamps.service(firstServer, first));
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", 0))
            .fallbackHandlerRegistry(services)
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().get(0))
            .usePlaintext()
            .defaultServiceConfig(RETRIES)
            .enableRetry()
            .intercept(GrpcStamps.client(client))
            .build();
    try {
      ClientCall<String, String> call =
          Script.start(channel.newCall(METHOD, CallOptions.DEFAULT), event -> {});
      beforeStep.accept("one");
      call.sendMessage("one");
      List<String> steps = new ArrayList<>();
      while (failsAt.equals("one") && steps.size() < 2) {
        steps.add(heard.take());
      }
      for (int i = 0; i < fillers; i++) {
        client.flag("busy").set(i % 2 == 0); // So that each has a stamp of its own.
        call.sendMessage(i == 0 ? ROUND_FILLER : "filler");
      }
      beforeStep.accept("two");
      call.sendMessage("two");
      beforeStep.accept("half-close");
      call.halfClose();
      halfClosed.countDown();
      while (steps.size() < 4 + fillers) {
        steps.add(heard.take());
      }
      steps.removeAll(List.of(ROUND_FILLER, "filler"));
      assertThat(steps).containsExactly("headers", "one", "two", "half-close");
      call.cancel("done", null);
      assertThat(heard.take()).isEqualTo("cancel");
    } finally {
      channel.shutdownNow();
      server.shutdownNow();
    }
  }
}
