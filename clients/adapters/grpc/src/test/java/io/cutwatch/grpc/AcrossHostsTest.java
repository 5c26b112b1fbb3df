package io.cutwatch.grpc;

import static io.cutwatch.grpc.Conversation.answeringServer;
import static io.cutwatch.grpc.Conversation.closingServer;
import static io.cutwatch.grpc.Conversation.talk;
import static io.cutwatch.grpc.Script.on;
import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.CLIENT_STREAMING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Boardless;
import io.cutwatch.harness.Handover;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor.MethodType;
import io.grpc.ServerCallHandler;
import io.grpc.Status;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With no board, a stamp travels in its call or is a doubt. */
@Timeout(60)
class AcrossHostsTest {
  @ParameterizedTest
  @CsvSource({
    "UNARY, one, one, OK, NEVER_HELD",
    "UNARY, ABORTED, ABORTED, ABORTED, NEVER_HELD",
    "UNARY, UNKNOWN, UNKNOWN, UNKNOWN, INCOMPLETE",
    "CLIENT_STREAMING, one, one, OK, NEVER_HELD",
    "SERVER_STREAMING, two, two, OK, NEVER_HELD",
    "SERVER_STREAMING, two, one, OK, DETECTED",
    "BIDI_STREAMING, two, two, OK, NEVER_HELD"
  })
  void whatAServerSendsIsStampedUnlessItThrows(
      MethodType type, String releasedBefore, String takenAt, Status.Code end, Verdict verdict)
      throws Exception {
    assertVerdict(
        verdict,
        handover -> {
          var server = answeringServer(type, on(releasedBefore, handover::release), end);
          try (Loopback link =
              new Loopback(
                  Boardless.of(handover.taker()), Boardless.of(handover.giver()), type, server)) {
            link.connect();
            talk(link.newCall(), type, step -> {}, on(takenAt, handover::take));
          }
        });
  }

  @ParameterizedTest
  @CsvSource({
    "WHERE_SAFE, false, headers, half-close, NEVER_HELD",
    "WHERE_SAFE, false, two, two, INCOMPLETE",
    "WHERE_SAFE, true, two, two, NEVER_HELD",
    "WHERE_SAFE, true, two, half-close, NEVER_HELD",
    "WHERE_SAFE, true, two, one, DETECTED",
    "WHERE_SAFE, true, half-close, half-close, INCOMPLETE",
    "ALWAYS, false, two, two, NEVER_HELD",
    "ALWAYS, false, two, one, DETECTED",
    "ALWAYS, false, two, half-close, NEVER_HELD",
    "ALWAYS, false, half-close, half-close, NEVER_HELD",
    "ALWAYS, false, half-close, two, DETECTED"
  })
  void anUpload(
      Envelopes envelopes, boolean second, String releasedBefore, String takenAt, Verdict verdict)
      throws Exception {
    assertVerdict(
        verdict,
        handover -> {
          AtomicReference<Consumer<String>> taker = new AtomicReference<>(event -> {});
          ServerCallHandler<String, String> server =
              closingServer(event -> taker.get().accept(event));
          try (Loopback link = toTaker(handover, envelopes, CLIENT_STREAMING, server)) {
            link.connect();
            if (second) {
              talk(link.newCall(), CLIENT_STREAMING, step -> {}, event -> {});
            }
            taker.set(on(takenAt, handover::take));
            Consumer<String> giver = on(releasedBefore, handover::release);
            talk(link.newCall(), CLIENT_STREAMING, giver, event -> {});
          }
        });
  }

  /** The first request is a doubt, on which nothing depends. */
  @Test
  void aStreamIsStampedOnceItsServerHasAnswered() throws Exception {
    assertVerdict(
        Verdict.NEVER_HELD,
        handover -> {
          var server =
              Script.server(
                  (event, call) -> {
                    on("one", () -> call.sendHeaders(new Metadata())).accept(event);
                    on("two", handover::take).accept(event);
                  });
          try (Loopback link = toTaker(handover, Envelopes.WHERE_SAFE, BIDI_STREAMING, server)) {
            link.connect();
            BlockingQueue<String> heard = new LinkedBlockingQueue<>();
            ClientCall<String, String> call = Script.start(link.newCall(), heard::add);
            call.sendMessage("one");
            assertThat(heard.take()).isEqualTo("headers");
            handover.release();
            call.sendMessage("two");
            handover.awaitTaken();
          }
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCancellationOrALostConnectionIsAGapIfTheOrderRestsOnIt(boolean lost) throws Exception {
    assertVerdict(
        Verdict.INCOMPLETE,
        handover -> {
          CountDownLatch arrived = new CountDownLatch(1);
          var server =
              closingServer(
                  on("headers", arrived::countDown).andThen(on("cancel", handover::take)));
          try (Loopback link = toTaker(handover, Envelopes.ALWAYS, BIDI_STREAMING, server)) {
            ClientCall<String, String> call = Script.start(link.newCall(), event -> {});
            Handover.await(arrived);
            handover.release();
            if (lost) {
              link.channel().shutdownNow();
            } else {
              call.cancel("enough", null);
            }
            handover.awaitTaken();
          }
        });
  }

  @Test
  void doubtsHideNoOverlapInRealTime() throws Exception {
    assertVerdict(
        Verdict.DETECTED,
        handover -> {
          var server = closingServer(on("half-close", handover::take));
          try (Loopback link = toTaker(handover, Envelopes.WHERE_SAFE, BIDI_STREAMING, server)) {
            link.connect();
            talk(link.newCall(), BIDI_STREAMING, step -> {}, event -> {});
            handover.release();
          }
        });
  }

  private static Loopback toTaker(
      Handover handover,
      Envelopes envelopes,
      MethodType type,
      ServerCallHandler<String, String> server)
      throws IOException {
    return new Loopback(
        Boardless.of(handover.giver()), envelopes, Boardless.of(handover.taker()), type, server, 1);
  }

  private static void assertVerdict(Verdict verdict, Handover.Program program) throws Exception {
    Handover.assertOutcome(program, verdict, 0);
  }
}
