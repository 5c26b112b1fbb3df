package io.cutwatch.grpc;

import static io.cutwatch.grpc.Conversation.answeringServer;
import static io.cutwatch.grpc.Conversation.closingServer;
import static io.cutwatch.grpc.Conversation.talk;
import static io.cutwatch.grpc.Script.on;
import static io.cutwatch.harness.Handover.assertOrderedByStamps;
import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.UNARY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.grpc.util.TransmitStatusRuntimeExceptionInterceptor;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The token is released just before one step of a call, and taken as that step arrives. */
class GrpcVerdictsTest {
  /** Its listener comes before the adapter's, and so widens the time between the two. */
  private static final ServerInterceptor SLOW_LISTENER =
      new ServerInterceptor() {
        @Override
        public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
          Context.current().addListener(ended -> LockSupport.parkNanos(50_000_000), Runnable::run);
          return next.startCall(call, headers);
        }
      };

  @ParameterizedTest
  @CsvSource({
    "UNARY, headers",
    "UNARY, one",
    "UNARY, half-close",
    "SERVER_STREAMING, one",
    "CLIENT_STREAMING, one",
    "CLIENT_STREAMING, two",
    "CLIENT_STREAMING, half-close",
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
  void aHandlerThatPollsItsContextHasHeardOfTheCancellation() throws Exception {
    assertOutcome(
        handover -> {
          CountDownLatch arrived = new CountDownLatch(1);
          ServerCallHandler<String, String> handler =
              (call, headers) -> {
                arrived.countDown();
                while (!Context.current().isCancelled()) {
                  Thread.onSpinWait();
                }
                handover.take();
                return new ServerCall.Listener<>() {};
              };
          try (Loopback link =
              new Loopback(
                  handover.giver(), handover.taker(), BIDI_STREAMING, handler, 1, SLOW_LISTENER)) {
            ClientCall<String, String> call = Script.start(link.newCall(), event -> {});
            Handover.await(arrived);
            handover.release();
            call.cancel("no longer needed", null);
            handover.awaitTaken();
          }
        },
        Verdict.NEVER_HELD,
        0);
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
  void aHalfCloseAfterAGracefulShutdownIsStamped() throws Exception {
    assertThat(
            Handover.verdictOf(
                handover -> halfCloseAfterShutdown(handover, "half-close", "half-close")))
        .isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void anEarlierReleaseIsOrderedBeforeAHalfCloseAfterAGracefulShutdown() throws Exception {
    assertOutcome(
        handover -> halfCloseAfterShutdown(handover, "two", "half-close"), Verdict.NEVER_HELD, 0);
  }

  @Test
  void aRoundRequestAfterAGracefulShutdownIsStamped() throws Exception {
    assertThat(Handover.verdictOf(GrpcVerdictsTest::roundRequestAfterShutdown))
        .isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void aCancellationAfterAGracefulShutdownIsStamped() throws Exception {
    Handover.Program program =
        handover -> {
          CountDownLatch heard = new CountDownLatch(1);
          ServerCallHandler<String, String> server =
              closingServer(on("headers", heard::countDown).andThen(on("cancel", handover::take)));
          try (Loopback link =
              new Loopback(handover.giver(), handover.taker(), BIDI_STREAMING, server)) {
            ClientCall<String, String> call = Script.start(link.newCall(), event -> {});
            Handover.await(heard);
            link.shutDownChannel();
            handover.release();
            call.cancel("no longer needed", null);
            handover.awaitTaken();
          }
        };
    assertThat(Handover.verdictOf(program)).isEqualTo(Verdict.NEVER_HELD);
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

  private static void clientGives(
      Handover handover, MethodType type, String releasedBefore, String takenAt, int servers)
      throws Exception {
    ServerCallHandler<String, String> server = closingServer(on(takenAt, handover::take));
    try (Loopback link = new Loopback(handover.giver(), handover.taker(), type, server, servers)) {
      link.connect(); // Or the headers could list every step's stamp.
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
}
