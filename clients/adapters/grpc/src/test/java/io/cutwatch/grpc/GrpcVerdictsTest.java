package io.cutwatch.grpc;

import static io.cutwatch.grpc.Script.on;
import static io.cutwatch.harness.Handover.assertOrderedByStamps;
import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.UNARY;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.cutwatch.junit.TestRun;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import io.grpc.util.TransmitStatusRuntimeExceptionInterceptor;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The token is released just before one step of a call, and taken as that step arrives. */
class GrpcVerdictsTest {
  private static final ServerInterceptor SWALLOW_NOTICES =
      new ServerInterceptor() {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
          boolean notice = call.getMethodDescriptor().getFullMethodName().contains("Notice");
          return notice ? new ServerCall.Listener<>() {} : next.startCall(call, headers);
        }
      };

  @ParameterizedTest
  @CsvSource({
    "UNARY, headers",
    "UNARY, one",
    "UNARY, half-close",
    "SERVER_STREAMING, one",
    "CLIENT_STREAMING, one",
    "BIDI_STREAMING, headers",
    "BIDI_STREAMING, two",
    "BIDI_STREAMING, half-close"
  })
  void aClientsStepIsStamped(MethodType type, String step) throws Exception {
    assertOrderedByStamps(handover -> clientGives(handover, type, step, step, 1));
  }

  @ParameterizedTest
  @CsvSource({"two", "half-close"})
  void aStreamIsStampedBehindALoadBalancer(String step) throws Exception {
    assertOrderedByStamps(handover -> clientGives(handover, BIDI_STREAMING, step, step, 3));
  }

  @ParameterizedTest
  @CsvSource({"two, one", "half-close, two"})
  void aClientsLaterStepDoesNotHideAnOverlap(String releasedBefore, String takenAt)
      throws Exception {
    assertOutcome(
        handover -> clientGives(handover, BIDI_STREAMING, releasedBefore, takenAt, 1),
        Verdict.DETECTED,
        0);
  }

  @ParameterizedTest
  @CsvSource({
    "UNARY, headers, OK",
    "UNARY, one, OK",
    "UNARY, OK, OK",
    "UNARY, ABORTED, ABORTED",
    "UNARY, UNKNOWN, UNKNOWN",
    "CLIENT_STREAMING, one, OK",
    "SERVER_STREAMING, two, OK",
    "BIDI_STREAMING, headers, OK",
    "BIDI_STREAMING, two, OK",
    "BIDI_STREAMING, ABORTED, ABORTED"
  })
  void aServersStepIsStamped(MethodType type, String step, Status.Code end) throws Exception {
    assertOrderedByStamps(handover -> serverGives(handover, type, step, step, end));
  }

  @ParameterizedTest
  @CsvSource({"two, one", "OK, two"})
  void aServersLaterStepDoesNotHideAnOverlap(String releasedBefore, String takenAt)
      throws Exception {
    assertOutcome(
        handover -> serverGives(handover, BIDI_STREAMING, releasedBefore, takenAt, Status.Code.OK),
        Verdict.DETECTED,
        0);
  }

  @ParameterizedTest
  @CsvSource({"UNARY, false", "UNARY, true", "BIDI_STREAMING, false", "BIDI_STREAMING, true"})
  void aCancellationIsStamped(MethodType type, boolean throughContext) throws Exception {
    assertOrderedByStamps(
        handover -> {
          CountDownLatch arrived = new CountDownLatch(1);
          ServerCallHandler<String, String> handler =
              (call, headers) -> {
                // The context is where an application can first see a cancellation.
                Context.current().addListener(ended -> handover.take(), Runnable::run);
                arrived.countDown();
                return new ServerCall.Listener<>() {};
              };
          try (Loopback link = new Loopback(handover.giver(), handover.taker(), type, handler);
              Context.CancellableContext context = Context.current().withCancellation()) {
            CountDownLatch closed = new CountDownLatch(1);
            ClientCall<String, String> call =
                Script.start(context.call(link::newCall), on("CANCELLED", closed::countDown));
            call.sendMessage("one");
            if (type == UNARY) {
              call.halfClose();
            }
            Handover.await(arrived);
            handover.release();
            if (throughContext) {
              context.cancel(null);
            } else {
              call.cancel("no longer needed", null);
            }
            Handover.await(closed);
            handover.awaitTaken();
          }
        });
  }

  @Test
  void anExceptionThatAnOuterInterceptorAnswersKeepsItsStatusAndIsStamped() throws Exception {
    assertOrderedByStamps(
        handover -> {
          ServerCallHandler<String, String> server =
              Script.server(
                  (event, call) -> {
                    if (event.equals("half-close")) {
                      handover.release();
                      throw Status.NOT_FOUND.asRuntimeException();
                    }
                  });
          ServerInterceptor outer = TransmitStatusRuntimeExceptionInterceptor.instance();
          try (Loopback link =
              new Loopback(handover.taker(), handover.giver(), UNARY, server, 1, outer)) {
            assertThatThrownBy(() -> link.callBlocking("one")).hasMessage("NOT_FOUND");
            handover.take();
          }
        });
  }

  @Test
  void whatAClientWithoutTheAdapterSendsIsCounted() throws Exception {
    assertOutcome(
        handover -> {
          Consumer<String> taker = on("half-close", handover::take);
          try (Loopback link =
              new Loopback(null, handover.taker(), BIDI_STREAMING, closingServer(taker))) {
            talk(link.newCall(), BIDI_STREAMING, on("half-close", handover::release), event -> {});
          }
        },
        Verdict.DETECTED,
        List.of("headers", "one", "two", "half-close").size());
  }

  @Test
  void whatAServerWithoutTheAdapterSendsIsCounted() throws Exception {
    assertOutcome(
        handover -> {
          ServerCallHandler<String, String> server =
              answeringServer(BIDI_STREAMING, on("two", handover::release), Status.Code.OK);
          try (Loopback link = new Loopback(handover.taker(), null, BIDI_STREAMING, server)) {
            talk(link.newCall(), BIDI_STREAMING, step -> {}, on("two", handover::take));
          }
        },
        Verdict.DETECTED,
        2);
  }

  @Test
  void aStreamWhoseNoticeIsNeverAnsweredGoesOnAndLeavesAGap() throws Exception {
    Handover.Program program =
        handover -> {
          ServerCallHandler<String, String> server = closingServer(on("two", handover::take));
          try (Loopback link =
              new Loopback(
                  handover.giver(), handover.taker(), BIDI_STREAMING, server, 1, SWALLOW_NOTICES)) {
            talk(link.newCall(), BIDI_STREAMING, on("two", handover::release), event -> {});
          }
        };
    // Both requests are gaps, and the half-close is counted.
    Handover.assertGapAtTaker(program, 1);
  }

  @Test
  void aCancellationWhoseNoticeIsNeverAnsweredIsStillReported() throws Exception {
    CountDownLatch arrived = new CountDownLatch(1);
    CompletableFuture<String> heard = new CompletableFuture<>();
    ServerCallHandler<String, String> server = Script.server((event, call) -> arrived.countDown());
    try (TestRun run = TestRun.start(List.of());
        Loopback link =
            new Loopback(run.probe("a"), run.probe("b"), UNARY, server, 1, SWALLOW_NOTICES)) {
      ClientCall<String, String> call = Script.start(link.newCall(), heard::complete);
      call.sendMessage("one");
      call.halfClose();
      Handover.await(arrived);
      call.cancel("never mind", null);
      assertThat(heard.get()).isEqualTo("CANCELLED");
    }
  }

  @Test
  @ExpectedToFail(
      value = "the stub makes the future, so the adapter cannot see who looks at it",
      withExceptions = AssertionError.class)
  void aFutureThatNobodyHasLookedAtHidesNoOverlap() throws Exception {
    Handover.Program program =
        handover -> {
          ServerCallHandler<String, String> server =
              answeringServer(UNARY, on("headers", handover::release), Status.Code.OK);
          try (Loopback link = new Loopback(handover.taker(), handover.giver(), UNARY, server)) {
            while (link.channel().getState(true) != ConnectivityState.READY) {
              Thread.sleep(5); // Then no other thread holds the response back.
            }
            var grant =
                ClientCalls.futureUnaryCall(
                    link.newCall(CallOptions.DEFAULT.withExecutor(Runnable::run)), "request");
            // Stands for other work, which tells the program nothing.
            link.channel().shutdown().awaitTermination(30, TimeUnit.SECONDS);
            handover.take();
            grant.get();
          }
        };
    assertThat(Handover.verdictOf(program)).isEqualTo(Verdict.DETECTED);
  }

  @Test
  void whatFollowsAHalfCloseAfterAGracefulShutdownIsAGap() throws Exception {
    Handover.assertGapAtTaker(
        handover -> halfCloseAfterShutdown(handover, "half-close", "half-close"), 1);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void aFailureAtAHalfCloseAfterAGracefulShutdownIsStamped(boolean hasStatus, boolean intercepted)
      throws Exception {
    ServerInterceptor[] outside =
        intercepted
            ? new ServerInterceptor[] {TransmitStatusRuntimeExceptionInterceptor.instance()}
            : new ServerInterceptor[0];
    assertOutcome(
        handover -> {
          CountDownLatch heardBoth = new CountDownLatch(1);
          var server =
              Script.server(
                  (event, call) -> {
                    if (event.equals("half-close")) {
                      throw hasStatus
                          ? Status.INVALID_ARGUMENT.asRuntimeException()
                          : new IllegalStateException("a failure that the test planted");
                    }
                    on("two", heardBoth::countDown).accept(event);
                  });
          try (Loopback link =
              new Loopback(
                  handover.taker(), handover.giver(), BIDI_STREAMING, server, 1, outside)) {
            Runnable shutDown =
                () -> {
                  Handover.await(heardBoth);
                  link.shutDownChannel();
                  handover.release();
                };
            talk(link.newCall(), BIDI_STREAMING, on("half-close", shutDown), event -> {});
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void aHalfCloseAfterAGracefulShutdownThatIsOnlyAnsweredLeavesNoGap() throws Exception {
    assertOutcome(
        handover -> halfCloseAfterShutdown(handover, "two", "two"), Verdict.NEVER_HELD, 1);
  }

  @Test
  @ExpectedToFail(
      value = "a channel that is shutting down takes no notice",
      withExceptions = AssertionError.class)
  void aHalfCloseAfterAGracefulShutdownIsStamped() throws Exception {
    assertThat(
            Handover.verdictOf(
                handover -> halfCloseAfterShutdown(handover, "half-close", "half-close")))
        .isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void anEarlierReleaseIsOrderedBeforeAHalfCloseAfterAGracefulShutdown() throws Exception {
    assertOutcome(
        handover -> halfCloseAfterShutdown(handover, "two", "half-close"), Verdict.NEVER_HELD, 1);
  }

  @Test
  void aRoundRequestAfterAGracefulShutdownRaisesNoFalseAlarm() throws Exception {
    assertThat(Handover.verdictOf(GrpcVerdictsTest::roundRequestAfterShutdown))
        .isNotEqualTo(Verdict.DETECTED);
  }

  @Test
  @ExpectedToFail(
      value = "an envelope may not fit, and a channel that is shutting down takes no notice",
      withExceptions = AssertionError.class)
  void aRoundRequestAfterAGracefulShutdownIsStamped() throws Exception {
    assertThat(Handover.verdictOf(GrpcVerdictsTest::roundRequestAfterShutdown))
        .isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  @ExpectedToFail(
      value =
          "the notice is refused, and the server cannot tell that from a client that was killed",
      withExceptions = AssertionError.class)
  void aCancellationAfterAGracefulShutdownRaisesNoFalseAlarm() throws Exception {
    Handover.Program program =
        handover -> {
          CountDownLatch heard = new CountDownLatch(1);
          ServerCallHandler<String, String> server =
              closingServer(on("headers", heard::countDown).andThen(on("cancel", handover::take)));
          try (Loopback link =
              new Loopback(handover.giver(), handover.taker(), BIDI_STREAMING, server)) {
            // It sends no request, which would be a gap if the first notice timed out.
            ClientCall<String, String> call = Script.start(link.newCall(), event -> {});
            Handover.await(heard);
            link.shutDownChannel();
            handover.release();
            call.cancel("no longer needed", null);
            handover.awaitTaken();
          }
        };
    assertThat(Handover.verdictOf(program)).isNotEqualTo(Verdict.DETECTED);
  }

  private static void roundRequestAfterShutdown(Handover handover) throws Exception {
    String round = "x".repeat(1024);
    CountDownLatch heardFirst = new CountDownLatch(1);
    ServerCallHandler<String, String> server =
        closingServer(on("one", heardFirst::countDown).andThen(on(round, handover::take)));
    try (Loopback link = new Loopback(handover.giver(), handover.taker(), BIDI_STREAMING, server)) {
      CountDownLatch closed = new CountDownLatch(1);
      ClientCall<String, String> call =
          Script.start(link.newCall(), on("ABORTED", closed::countDown));
      call.sendMessage("one");
      Handover.await(heardFirst);
      link.shutDownChannel();
      handover.release();
      call.sendMessage(round);
      call.halfClose();
      Handover.await(closed);
    }
  }

  private static void halfCloseAfterShutdown(
      Handover handover, String releasedBefore, String takenAt) throws Exception {
    CountDownLatch heardBoth = new CountDownLatch(1);
    ServerCallHandler<String, String> server =
        closingServer(on(takenAt, handover::take).andThen(on("two", heardBoth::countDown)));
    try (Loopback link = new Loopback(handover.giver(), handover.taker(), BIDI_STREAMING, server)) {
      Runnable shutDown =
          () -> {
            Handover.await(heardBoth);
            link.shutDownChannel();
          };
      Consumer<String> steps = on(releasedBefore, handover::release);
      talk(link.newCall(), BIDI_STREAMING, steps.andThen(on("half-close", shutDown)), event -> {});
    }
  }

  @Test
  void aStreamThatIsWholeAtOnceNeedsNoNotice() throws Exception {
    assertOutcome(
        handover -> lingeringClientGives(handover, "headers", "two", SWALLOW_NOTICES),
        Verdict.NEVER_HELD,
        0);
  }

  @ParameterizedTest
  @CsvSource({
    "one, headers, DETECTED",
    "two, two, NEVER_HELD",
    "half-close, two, DETECTED",
    "half-close, half-close, NEVER_HELD"
  })
  void aStreamWhoseStampsDifferIsNotSentAsOneRequest(
      String releasedBefore, String takenAt, Verdict verdict) throws Exception {
    assertOutcome(handover -> lingeringClientGives(handover, releasedBefore, takenAt), verdict, 0);
  }

  private static void lingeringClientGives(
      Handover handover, String releasedBefore, String takenAt, ServerInterceptor... outside)
      throws Exception {
    ServerCallHandler<String, String> server = closingServer(on(takenAt, handover::take));
    try (Loopback link = new Loopback(null, handover.taker(), BIDI_STREAMING, server, 1, outside)) {
      ClientCall<String, String> call = link.newLingeringCall(requireNonNull(handover.giver()));
      talk(call, BIDI_STREAMING, on(releasedBefore, handover::release), event -> {});
    }
  }

  private static void clientGives(
      Handover handover, MethodType type, String releasedBefore, String takenAt, int servers)
      throws Exception {
    ServerCallHandler<String, String> server = closingServer(on(takenAt, handover::take));
    try (Loopback link = new Loopback(handover.giver(), handover.taker(), type, server, servers)) {
      talk(link.newCall(), type, on(releasedBefore, handover::release), event -> {});
    }
  }

  private static void serverGives(
      Handover handover, MethodType type, String releasedBefore, String takenAt, Status.Code end)
      throws Exception {
    ServerCallHandler<String, String> server =
        answeringServer(type, on(releasedBefore, handover::release), end);
    try (Loopback link = new Loopback(handover.taker(), handover.giver(), type, server)) {
      talk(link.newCall(), type, step -> {}, on(takenAt, handover::take));
    }
  }

  private static ServerCallHandler<String, String> closingServer(Consumer<String> onEvent) {
    return Script.server(
        (event, call) -> {
          onEvent.accept(event);
          if (event.equals("half-close")) {
            call.close(Status.ABORTED, new Metadata());
          }
        });
  }

  /** Ends with UNKNOWN by throwing, as a handler with a bug does. */
  private static ServerCallHandler<String, String> answeringServer(
      MethodType type, Consumer<String> beforeStep, Status.Code end) {
    return Script.server(
        (event, call) -> {
          if (!event.equals("half-close")) {
            return;
          }
          if (end == Status.Code.OK) {
            beforeStep.accept("headers");
            call.sendHeaders(new Metadata());
            for (String message : messages(type.serverSendsOneMessage())) {
              beforeStep.accept(message);
              call.sendMessage(message);
            }
          }
          beforeStep.accept(end.name());
          if (end == Status.Code.UNKNOWN) {
            throw new IllegalStateException("a failure that the test planted");
          }
          call.close(end.toStatus(), new Metadata());
        });
  }

  /** Makes a whole call, and waits for its end. */
  private static void talk(
      ClientCall<String, String> call,
      MethodType type,
      Consumer<String> beforeStep,
      Consumer<String> onEvent) {
    CountDownLatch closed = new CountDownLatch(1);
    Consumer<String> listener = onEvent;
    for (Status.Code code : Status.Code.values()) {
      listener = listener.andThen(on(code.name(), closed::countDown));
    }
    beforeStep.accept("headers");
    Script.start(call, listener);
    for (String message : messages(type.clientSendsOneMessage())) {
      beforeStep.accept(message);
      call.sendMessage(message);
    }
    beforeStep.accept("half-close");
    call.halfClose();
    Handover.await(closed);
  }

  private static List<String> messages(boolean onlyOne) {
    return onlyOne ? List.of("one") : List.of("one", "two");
  }
}
