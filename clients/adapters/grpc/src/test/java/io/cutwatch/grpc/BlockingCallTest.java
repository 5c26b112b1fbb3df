package io.cutwatch.grpc;

import static io.cutwatch.harness.Handover.assertOutcome;
import static io.grpc.MethodDescriptor.MethodType.BIDI_STREAMING;
import static io.grpc.MethodDescriptor.MethodType.SERVER_STREAMING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cutwatch.api.Verdict;
import io.cutwatch.harness.Handover;
import io.grpc.ConnectivityState;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.ClientCalls;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The newer blocking stub runs all waiting callbacks whenever the application reads or writes. */
@Timeout(60)
class BlockingCallTest {
  @ParameterizedTest
  @CsvSource({"one, one, OK", "two, two, OK", "end, end, OK", "end, end, ABORTED"})
  void aStampIsAcceptedByTheTimeItsStepIsRead(
      String releasedBefore, String takenAt, Status.Code end) throws Exception {
    assertOutcome(
        handover -> {
          StreamingServer server =
              new StreamingServer(handover, SERVER_STREAMING, releasedBefore, end);
          try (Loopback link = server.link()) {
            BlockingClientCall<String, String> call =
                ClientCalls.blockingV2ServerStreamingCall(
                    link.channel(), link.method(), server.options(), "request");
            var after = Script.on(takenAt, handover::take);
            // Until the first read, the stub may not even have started its call.
            String first = call.read();
            server.awaitTrailers();
            after.accept(first);
            after.accept(call.read());
            if (end == Status.Code.OK) {
              assertThat(call.read()).isNull();
            } else {
              assertThatThrownBy(call::read).hasMessageContaining(end.name());
            }
            after.accept("end");
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void aFailureThatHasNextThrowsIsAccepted() throws Exception {
    assertOutcome(
        handover -> {
          StreamingServer server =
              new StreamingServer(handover, SERVER_STREAMING, "end", Status.Code.ABORTED);
          try (Loopback link = server.link()) {
            BlockingClientCall<String, String> call =
                ClientCalls.blockingV2ServerStreamingCall(
                    link.channel(), link.method(), server.options(), "request");
            call.read();
            server.awaitTrailers();
            assertThatThrownBy(
                    () -> {
                      while (call.hasNext()) {
                        call.read();
                      }
                    })
                .isInstanceOf(StatusException.class);
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }

  @Test
  void theHalfCloseOfAnEmptyStreamLeavesWithNoRead() throws Exception {
    Handover.Program program =
        handover -> {
          CountDownLatch started = new CountDownLatch(1);
          var atServer =
              Script.on("headers", started::countDown)
                  .andThen(Script.on("half-close", handover::take));
          var server = Script.server((event, call) -> atServer.accept(event));
          try (Loopback link =
              new Loopback(handover.giver(), handover.taker(), BIDI_STREAMING, server)) {
            while (link.channel().getState(true) != ConnectivityState.READY) {
              Thread.sleep(5); // Or gRPC itself would start the call only in a read.
            }
            BlockingClientCall<String, String> call = link.streamBlocking();
            Handover.await(started);
            handover.release();
            call.halfClose();
            handover.awaitTaken();
          }
        };
    assertThat(Handover.verdictOf(program)).isEqualTo(Verdict.NEVER_HELD);
  }

  @Test
  void aWriteThatIsRefusedIsNewsOfTheEnd() throws Exception {
    assertOutcome(
        handover -> {
          try (Loopback link =
              new StreamingServer(handover, BIDI_STREAMING, "end", Status.Code.OK).link()) {
            BlockingClientCall<String, String> call = link.streamBlocking();
            call.write("request");
            assertThat(call.read()).isEqualTo("one");
            while (call.write("more")) {
              Thread.onSpinWait();
            }
            handover.take();
          }
        },
        Verdict.NEVER_HELD,
        0);
  }
}
